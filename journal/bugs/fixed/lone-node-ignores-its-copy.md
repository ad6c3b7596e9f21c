# Without a quorum, a node failed the handshake though it had a copy of the certificate

Status: fixed. Rank C.

**Found by** a tester of the clients and connectors, a model: `clients4/lone_node_ignores_its_copy.py`.

**How it showed.** A node restarted, joined, and then lost the others. HTTP got its 503. HTTPS got an alert after 5 to 10 s, or hung for 30 s.

**Cause.** [The copies](../open/joining-node-speaks-no-tls.md) were used only until the node had joined. After that a certificate that was not in memory had to come from the directory.

**Fix.** The copy is served if the fetch fails or takes over 250 ms. The fetch goes on. Both names of the script got 503 after 4.8 s.

**What it could harm.** Behind a slow directory a client may get the earlier certificate, though never an expired one. A domain that was removed gets its handshake and then 404 until the copy expires; it did so until a restart before.

**Test.** `TestACopyIsServedWhileTheDirectoryFailsOrIsSilent`.
