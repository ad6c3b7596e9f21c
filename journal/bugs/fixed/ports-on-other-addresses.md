# An app could reach a node's API and peer ports at an address that the node does not advertise

Status: fixed. Rank B4.

**Found by** the proxy tester, a model: `proxy/api_on_other_address.py`.

**How it showed.** With a second address of the node inside `--allow-range`, the API answered an app with 401 and the peer port began a handshake. The token and the key were still needed.

**Cause.** The ports were closed only at the host of each member's peer address, but a node listens on all of its addresses by default.

**Fix.** `member.MayListenAt` also compares with the host of the API address, with this machine's addresses as they are now, and with those that each member
publishes in its record. Closing the two port numbers in all allowed ranges would have been shorter, but an API on 443 would then bar every internal HTTPS service.

**Limits.** An address that another node gains after its start, or past its 32nd, is known only to that node. Nodes of the last release publish none.

**Cost.** A new optional field in a member's record, of about 15 bytes for each address.

**Test.** `TestANodesPortsAreKnownAtAllOfItsAddresses`.
