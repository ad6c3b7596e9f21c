# A reset `SOCK_SEQPACKET` socket fails a save, so an orderly restart boots the app with an empty cache.

Status: partly fixed. Rank C5.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** The node logged that the stack was not handed over. `tidewell sleep` failed once and then succeeded.

**Cause.** Peeking at the queue in `engine/fdstate/unixsave.go` returns and clears the socket's pending error. The save takes that as final, and a
closing node does not try again.

**Fix.** A planned stop now [tries again](bug-command-blocks-hand-over.md), so the restart keeps memory and cache. The first try still fails, and uses up the error that the app would have read.

**Test.** `TestAPlannedStopTriesAFailedSaveAgain`. The find was `reset_socket_fails_restart`.
