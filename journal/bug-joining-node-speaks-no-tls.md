# A node that waits for its cluster fails the handshake for a name with an issued certificate, where it should answer 503.

Status: partly fixed. Rank C.

**Found by** the tester of clients, a model: `clients1/joining_node_speaks_no_tls.py`.

**How it showed.** An HTTPS client got a protocol error in place of the 503 that says to try again.

**Cause.** The server that refuses until the node has joined knew nothing of TLS.

**Fix.** Certificates are loaded before the ports open, and that server uses the operator's own, on `--https` and with `--api-tls`. It costs nothing.

**What stays.** Issued certificates are in the directory, which such a node cannot read. For those names the handshake fails with an alert, before any request is sent.

**Test.** `TestADoorForTLSRefusesOverTLSUntilItIsServed`. `TestAJoiningNodeServesAnIssuedCertificate` in `test/ops` shows what stays, and is expected to fail.
