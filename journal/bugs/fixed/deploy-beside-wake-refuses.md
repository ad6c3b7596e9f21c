# A deploy that begins during a wake refuses all requests for as long as the waking request lasts.

Status: fixed. Rank C.

**How it showed.** `TestDurableCachesKeepEveryKeyUnderFaults` broke `takeover` on a quiet machine, with 10.9 s. No fault was the cause. A request that took 11 s woke the app,
and a deploy came 35 ms later. The next boot's `Server-Timing` had 9.3 s in all, of which the boot itself took 26 ms: it had waited for the old version to leave.

**Cause,** by the record and the code. A deploy that must stop the old version first [waits for a lull](deploy-waits-behind-slow-request.md), but only if the app was up when it looked.
An app that has been resumed and waits for its database has neither an image nor, yet, a process to show. The deploy waits for the same database, so it looked at just that moment.
It called the wake off, which ended well all the same. The waiting request got its connection, and the version was retired with all others held behind that.

**Fix.** `Vacate` ends the start first, and looks for a lull if the app has come up after all.

**Wrong guess.** The pacing of writes was new, and was suspected first. The race is older. Whether pacing has made the slow request slower was not measured.

**Not covered.** Two runs on a loaded machine missed the same deadline, mostly for the same stack, whose volumes are filled. Its longest silences there followed power losses of all nodes,
and ended with boots of PostgreSQL that took 2.4 to 6.1 s. That looks like another cause, and was not traced further.

**Test.** `TestASlowRequestThatWakesTheAppAsADeployBeginsKeepsNoOtherWaiting`.
