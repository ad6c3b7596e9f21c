# A stop that meets a deploy, a stubborn old version and long polls runs out of time, and loses the cache.

Status: fixed. Rank C.

**Found by** reading, and shown on real nodes by a tester, a model: a release command of 26 s, a worker that ignores `SIGTERM`, and a new long poll each second.

**Cause.** Each wait had its own limit: 30 s, 45 s and 21 s add up to more than 80 s.

**Fix.** They share a cutoff, an eighth of the grace before its end. Killing the old version early was turned down: Sidekiq needs its 25 s to put jobs back. Its connections and the slow requests get less instead.

**Tests.** `TestAnOldVersionAndSlowRequestsLeaveAStopTimeToSave`, `TestAHurriedOldVersionIsStoppedDespiteItsStream`.
