# A move stored a worker's pages twice, and stopped the app as being over its limit.

Status: fixed. Rank B.

**Found by** a tester, a model, with a pool whose worker holds 300 of 512 MB and forks for each job.

**Cause.** A fork that was newer than the draft was compared with the first process of its family, which lacks the worker's pages. So the worker kept the draft's blocks, and the job's equal pages were stored anew.

**Fix.** It is compared with its parent, or with the last of its kin if that has gone.

**Cost.** One read of `/proc` for each new fork.

**Test.** `TestANewForkIsDraftedLikeItsParent`.
