# An app with a thread that waits for a priority-inheriting mutex aborts at its wake.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** glibc reported an unexpected futex error, and the request got 502.

**Cause.** The restarted `FUTEX_LOCK_PI` does not wait for the pager, so it gets `EFAULT` for a word that is not loaded.
`engine/capture/exit_words.go` preloads such words only for exits.

**Fix.** Before such a thread goes on, it loads the lock's page. A thread that was running may have tried the lock and not yet made the call, so it loads the pages that its registers point at. Images need no change.

**Test.** `TestAProgramSeesWhatItsWakefulTwinSees`, case `inheriting mutex`. The find was `pi_mutex_aborts`.
