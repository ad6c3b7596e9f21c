# A crash during a scheduled call, or an outage of over 5 minutes, can cost calls.

Status: open. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** A due time is claimed before it is called, so that it is never called twice. After a crash between the two nobody knows whether the app did the work, so no fix keeps both promises.

**Not attempted** for an outage: the last 5 minutes and each schedule's latest call are made up. All of a day's would be 1,440 for a schedule of every minute, just as the cluster returns.

**Test.** `TestALookBackCoversFiveMinutesAndEachSchedulesLastTime`, of which an older call is expected to fail.
