# An orderly stop breaks off a slow request of a busy app well within its 10 s.

Status: fixed. Rank C.

**Found by** a tester under load, a model.

**Cause.** A latecomer left the count of users first, and the latecomers after. In between it passed for the last of the earlier requests. This may be the 502 of [two misses](../fixed/two-misses-in-long-run.md).

**Fix.** Both change under one lock.

**Tests.** A visit now leaves in one step of `stack/life`, so there is no state in between; the test that looked at every unlock went with the turnstile. `TestASlowRequestKeepsItsTimeBesideManyQuickOnes` needs several threads, so it shows nothing under the race detector, where the simulation has one.
