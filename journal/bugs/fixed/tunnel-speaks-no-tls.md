# A tunnel's local port refused a client with `sslmode=require`.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`. psql said "server does not support SSL".

**Cause.** `tunnel` checks the password itself, on loopback, and had no certificate.

**Fix.** It ends TLS with a self-signed one, as the app's PostgreSQL does. Bytes that a caller sends ahead of the handshake end the connection.

**Cost.** Clients that prefer TLS, as psql does, now use it on loopback.

**Test.** `TestATunnelsCallerMayAskForTLS`.
