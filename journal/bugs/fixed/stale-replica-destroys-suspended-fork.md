# A replica that had missed a suspension destroyed the fork at its `--ttl`.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** A node was cut off while ten forks were suspended. It came back, their home crashed, and two or three of them were deleted with their data.

**Cause.** The expiry looked at the suspension in its own copy. Taking the stack over brought that copy up to date, but nothing looked again. A limited token's calls were judged in the same way, and a copy that could not be read counted as not suspended.

**Fix.** The caller's context carries the condition, `stack.UnlessSuspended`, and the owner judges it: once after its claim, and again under a lock as it appends the last seal. That seal names its epoch and its place in the sequence, so the log takes it only directly after the state that was judged. A new field with a verdict of its own was the first plan. It would have guarded nothing while a replica runs the earlier release, and a refused record ends the epoch, which costs the app its memory. An expiry also reads the account, whose order may not have reached the fork.

**Cost.** An expiry or a limited token's `destroy` now needs a claim. Where disks are too full for one, only the operator can destroy the app.

**Tests.** `TestAReplicaThatMissedASuspensionDoesNotPassItBy`, `TestASuspensionThatOvertakesADestroyStopsIt`.
