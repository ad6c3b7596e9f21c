# The chaos test ignored ten of its checks, and passed or skipped where it could not make a slow disk

Status: fixed. Rank C11.

From the developers' own runs and reading; they are models. It is known bugs 46 and 49.

**How it showed.** Since `568fcee` it ignored every check marked `Timed`, although `standby`, `undisturbed`, `orders` and `restarts` are more than deadlines.
Any fault excused any stack's empty cache. And it never made the small faults that testers then lost data with.

**Cause.** The checks were switched off together. `test/chaos` and `internal/lab/machine` took a disk that could not be made or capped as a reason to go on without it.

**Fix.** The test judges those four. A disk that cannot be made fails it. Each fault now lists the stacks that had no replica on its nodes, before and after, and excuses none of those.
The load also takes backups and reads them back, runs commands, and passes a name and a domain between apps. Two kinds of fault are new: bad sectors, and a drain beside a restart.

**A wrong guess.** Judging the four checks seemed enough. But the two runs that existed leave 2 s between faults, and a fault's aftermath is 10 s, so the checks had almost no cases there.
A third run leaves 18 s, and goes on until each has had one.

**Not done.** A fault on a stack's follower still excuses its cache, and a killed part excuses the other stacks of that node. The record does not know a stack's home at each moment.

**Again.** Ten checks of deadlines were still ignored. Now all are judged. A miss is an expected failure only under an open bug's name, and, but for the 500 ms, only if some task of the machine waited for half of a second in its span.
`TestAPlantedMissFailsUnlessItIsAnOpenBugs` plants a late refusal, a late takeover and a request with no answer.

**Cost.** About two minutes of CI.

**Tests.** `TestNothingFailsBetweenOrDuringOrderlyRestarts` and `TestChoresHoldBesideFullAndDamagedDisks` in `test/chaos`. `TestEachViolationIsReportedUnderItsPromise` plants each new violation.
