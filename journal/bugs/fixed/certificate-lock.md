# A node that died while it renewed a certificate left the name without HTTPS for two minutes

Status: fixed. Rank C.

**Found by** the tester of clients, a model: `clients1/cert_lock_outlives_node.py`.

**How it showed.** The certificate had expired while the app was idle. The node that began to renew it was killed, and handshakes at the others hung.

**Cause.** The lock in the directory had one lifetime of two minutes, long enough for any issuance.

**Fix.** The holder writes the lock again each second, and a node that has seen it unchanged for 4 s takes it. That is timed on the waiter's own clock, so skew does not matter.

**Cost.** A write a second during an issuance. A holder that is paused, or of the last release, may lose its lock, which costs a second certificate.

**Test.** `TestALockLastsAsLongAsItsNode`.
