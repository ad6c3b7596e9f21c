# A stop soon after a deploy holds every request for up to 55 s.

Status: fixed. Rank C.

**Found by** a tester under load, a model.

**Cause.** The freeze waits for a replaced version to drain and exit, and an eviction had closed the turnstile by then.

**Fix.** The eviction waits for it first, and serves meanwhile. That version's connections get the 10 s of any other, not their 30 s.

**Tests.** `TestAStackServesWhileItsHandOverWaitsForAnOldVersion`, `TestAHurriedOldVersionIsStoppedDespiteItsStream`.
