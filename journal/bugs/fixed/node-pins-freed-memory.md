# A wake or a draft kept shared memory alive that the app had freed, and so got it killed within its limit.

Status: fixed. Rank B.

**Found by** a tester, a model, with a Python app that frees and refills a table of 290 MB under a limit of 512.

**Cause.** Shared pages count against the app for as long as anyone has their file open. The pager kept each restored object open until the next sleep, and a draft kept each open for its whole round.

**Fix.** The pager closes an object once it is loaded and mapped, which for an app is before it runs. A draft opens an object for each read of 512 KiB, and takes one that has gone for zeros, as it does unmapped memory.
PostgreSQL's shared memory is paged, and stays open; it is never freed while the server runs.

**Cost.** An open and a stat for each such read.

**Tests.** `TestAWakeKeepsNoHoldOnSharedMemoryThatItHasLoaded` and `TestADraftKeepsNoHoldOnSharedMemoryWhileItWaitsForTheDisk`.
