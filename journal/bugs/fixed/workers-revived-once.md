# An app with workers was booted only once after a crash.

Status: fixed. Rank C.

**Found by** a tester, a model, on three nodes.

**How it showed.** The server exited, and could not boot for 15 s. It was tried once, and 100 s later 26 jobs still waited.

**Cause.** Only the end of a server that had been up led to another boot.

**Fix.** Each failed start of an app with workers plans the next, at least 10 s on and after the pause of a failing app. A later release calls that off.

**Cost.** An app that cannot boot is tried until its stack sleeps.

**Test.** `TestWorkersStopInOrderAfterAFailedBootAndTheAppIsTriedAgain` in `internal/host`.
