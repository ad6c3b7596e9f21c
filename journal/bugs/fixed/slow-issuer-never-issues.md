# A name never got its certificate if the issuer took over 30 s

Status: fixed. Rank C. It was never released.

**Found by** a tester of the clients and connectors, a model: `clients4/slow_issuer_never_issues.py`.

**How it showed.** With an issuer that took 35 s, each handshake hung for 30 s and the next ordered anew. The issuer signed three certificates in 110 s, and none was used.

**Cause.** The order ran under its handshake's context, which an earlier fix had begun to cancel after 30 s.

**Fix.** A fetch has a context of its own, and the handshakes for one name share it. The issuer now signed one certificate, and the second handshake used it.

**What it could harm.** A challenge's handshake must not wait for the order that waits for it, so it goes its own way. After a failed order the name waits for the library's next try, a minute later, as at `5369cf9`.

**Test.** `TestAnOrderOutlastsItsHandshakeAndLetsItsChallengeIn`.
