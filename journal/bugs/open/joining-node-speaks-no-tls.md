# A node that waits for its cluster, or reaches no copy of a shard, fails the handshake, where it should answer 503, for a name whose issued certificate it has never served.

Status: partly fixed. Rank C.

**Found by** the tester of clients, a model: `clients1/joining_node_speaks_no_tls.py`.

**How it showed.** An HTTPS client got a protocol error in place of the 503 that says to try again.

**Cause.** The server that refuses until the node has joined knew nothing of TLS.

**Fix.** Certificates are loaded before the ports open, and that server uses the operator's own, on `--https` and with `--api-tls`. It costs nothing.

Issued certificates are in the directory, which such a node cannot read. So each node now keeps a copy of those that it has served, written beside the handshake and never in its way.

**What it could harm.** A key is now on the disk of each node that has used it, until a start after it has expired. Each node could already fetch it with the cluster's key. A challenge's certificate is not kept,
and once the node has joined a copy is used only [if the directory does not answer](../fixed/lone-node-ignores-its-copy.md).

**For a name that is new to the node,** the certificate now comes from [any one copy](../../design/directory-failures.md) of the directory, so no quorum is needed. A node that is still joining holds the handshake for up to 4 s, which covers an ordinary restart.

**What stays.** A node that has never served the name and cannot join has no key to show. Its handshake fails with an alert, before any request is sent. Copying every key to every node would end that, and was judged worse.

**Tests.** `TestANodeThatIsNewToANameNeedsNoQuorumAndAJoiningOneWaits`; `TestADoorForTLSRefusesOverTLSUntilItIsServed` and `TestAJoiningNodeServesAnIssuedCertificate` in `test/ops`.
The last ends by showing what stays, which is expected to fail.
