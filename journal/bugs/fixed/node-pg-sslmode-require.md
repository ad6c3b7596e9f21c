# `sslmode=require` failed with Node's `pg`.

Status: fixed. Rank C.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** It refused the database's self-signed certificate.

**Cause.** Unlike libpq, it checks the certificate in that mode.

**Fix.** In Node, TLS over a connection to the stack's own database checks none, unless the app names an authority. `NODE_EXTRA_CA_CERTS` was not chosen: the certificate is made at each boot of the database, often after the app's.

**Test.** `nodeTrustsOnlyItsOwnDatabase`, a case of `TestBuilds`.
