# A tunnel's local port refuses a client with `sslmode=require`.

Status: open. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** psql says "server does not support SSL". The URL works as it is printed.

**Cause.** `tunnel` checks the password itself, on loopback, and has no certificate.

**Why it is open.** Nothing was tried. The login would have to end TLS and hand on the new connection.

**Test.** `TestATunnelsCallerMayAskForTLS`.
