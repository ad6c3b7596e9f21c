# An app with a thread that waits for a priority-inheriting mutex aborts at its wake.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** glibc reported an unexpected futex error, and the request got 502.

**Cause,** from reading. The restarted `FUTEX_LOCK_PI` does not wait for the pager, so it gets `EFAULT` for a word that is not loaded.
`engine/capture/exit_words.go` preloads such words only for exits.

**Test.** `images/pi_mutex_aborts.py` in `test/known`, expected to fail.
