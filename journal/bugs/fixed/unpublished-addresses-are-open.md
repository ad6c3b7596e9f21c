# Apps can reach a node's API and peer ports at an address that a NAT maps to it, or that it gained in the last 15 s.

Status: fixed. Rank B.

**Found by** the developers, who are models, by reading.

**How it shows.** The connection is made, if the address is public or allowed. The token or the cluster's key is still needed.

**Cause.** The ports are closed at [the addresses that nodes publish](../fixed/ports-on-other-addresses.md).

**First fix.** A node published them only at its start. It now looks again every five probes. A change costs one record of gossip.

Only 32 addresses were published. The rest now follow as up to 32 networks, the nearest joined first. With over 64 addresses that can close the two ports at a neighbour's too.
Taking such a node to be everywhere would, with an API on 443, have cut all apps off from HTTPS. `62b2aab3` passes over the networks, and knows the first 32 as before.

**Fix.** Nothing tells a node of a NAT, and gossip takes time however often it looks. So the two port numbers are closed at every address, which costs apps any outside service on them.
Asking each unknown address whether it is a node was weighed too, but sends handshakes to strangers.

Ports 80 and 443 keep the rule by address, since all the web has them. They, and a NAT that changes the number, are a stated limit: an app then reaches only what anyone outside does.

**Tests.** `TestANodePublishesTheAddressesThatItGains`, `TestANodesPortsAreKnownHoweverManyAddressesItHas` and `TestANodesPortsAreKnownAtTheAddressOfItsNAT`.
