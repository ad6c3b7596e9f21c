# With its workers turned off, an app lost its waiting jobs in a crash

Status: fixed. Rank A.

**Found by** the tester of forks, a model, before any release had `turn`. After `turn off shop workers` a key outlived the first kill of the node, and not the second.

**Cause.** A cache is durable beside workers, and `turn off` puts them aside. So Redis became volatile at its next boot, just as its queues grew.

**Fix.** Workers that are off count too. A fork of such an app thus has a durable cache from its start.

**Test.** `TestJobsStayDurableWhileTheirWorkersAreOff` in `internal/app`.
