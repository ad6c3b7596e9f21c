# Apps can reach a node's API and peer ports at an address past its 32nd, one that a NAT maps to it, or one that it gained in the last 15 s.

Status: partly fixed. Rank B.

**Found by** the developers, who are models, by reading.

**How it shows.** The connection is made, if the address is public or allowed. The token or the cluster's key is still needed.

**Cause.** The ports are closed at [the addresses that nodes publish](../fixed/ports-on-other-addresses.md).

**Fixed.** A node published them only at its start. It now looks again every five probes. A change costs one record of gossip.

**Left.** Nothing tells a node of a NAT. Taking one with over 32 addresses to be everywhere would, with an API on 443, cut all apps off from HTTPS. Neither was attempted.

**Tests.** `TestANodePublishesTheAddressesThatItGains`. `TestANodesPortsAreKnownPastItsLastPublishedAddress` is expected to fail.
