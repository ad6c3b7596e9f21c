# A blocking `connect` that a sleep interrupts fails with `EISCONN` after the wake.

Status: fixed. Rank B9.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** A client of Redis raised a connection error after 13 and 14 sleeps.

**Cause.** The call is made again after the wake. The original socket was still marked as connecting, for which that succeeds, but
`host/link/rebuild.go` makes one that is marked as connected.

**Fix.** A save waits while a thread is in a TCP `connect`, or about to repeat one (`engine/capture/passing.go`). On the loopback that passes at once.

**Test.** `TestAConnectPutsOffTheSave`. The find was `connect_fails_after_wake`.
