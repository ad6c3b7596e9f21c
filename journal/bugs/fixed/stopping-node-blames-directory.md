# Verbs that were sent to a stopping node said that the directory had no quorum

Status: fixed. Rank C.

**Found by** the third tester of operations, a model. A fixer showed that only calls to the stopping node were hit, in its last seconds.

**Cause.** A node's API listens until the process ends, but its calls are cancelled from the moment that it leaves the cluster. The directory reports any call that ends unanswered as a lack of quorum.

**Fix.** Such a call says that it was cut short, as when a node stops, and to call another. Its status is 502, like that of other calls which a stop cuts short, and was 503.
The directory's own error is unchanged, since the proxy and repair go by it.

**What this could harm.** A real loss of quorum must still be named. The test has both.

**Test.** `TestANodeThatIsStoppingDoesNotBlameTheDirectory` in `internal/front/api`.
