# A pause of over a minute, or over 5 minutes without a quorum, silently dropped a daily scheduled call.

Status: fixed. Rank B.

**Found by** the core's tester, a model, who paused a node from 62 s before a due time to 3 s after it. `62b2aab3` has it too.

**Cause.** After each minute the scheduler took the next from the clock, and so skipped those between. Only a start or a deploy looked back, and every try ended after 5 minutes.

**Fix.** A skipped minute starts the look back too. A try that runs out waits for the stack's quorum, and then looks back. The log's claims still keep a call from being repeated.
Trying for a whole day instead would boot a broken app again and again.

**Cost.** A call to an app that does not boot is tried for 10 minutes in place of 5.

**Tests.** `TestANodeThatWasPausedMakesUpAMissedCall`, `TestACallIsMadeUpAfterALongLossOfTheQuorum`.
