# A blocking `connect` that a sleep interrupts fails with `EISCONN` after the wake.

Status: open. Rank B9.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** A client of Redis raised a connection error after 13 and 14 sleeps.

**Cause,** from reading. The call is made again after the wake. The original socket was still marked as connecting, for which that succeeds, but
`host/link/rebuild.go` makes one that is marked as connected.

**Test.** `lifecycle/connect_fails_after_wake.py` in `test/known`, expected to fail.
