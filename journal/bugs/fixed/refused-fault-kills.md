# After a wake, touching a `PROT_NONE` page whose stored copy was damaged could kill the app, which never needed that page.

Status: fixed. Rank C.

A lead of a tester, a model, from reading [the change that serves faults unread](../../design/faults-beside-copies.md). No release has it. Its test then killed the program at the first try.

**Cause.** The kernel logs a fault before it checks the page's protection. So a worker took a touch of a guard page for a fault to serve, and ended the tree when no copy of the page was sound.

**Fix.** A failure to serve an unread fault ends the tree only if the next message is that fault. If it comes later, it is served or fails as any other.
Our first version just dropped the failure, and so asked the standby once more for a page that was needed. `TestADamagedPageIsNotAskedForAgainWithEachOfItsNeighbours` then failed in 29 runs of 80.

**Cost.** None, but where a read has failed.

**Test.** `TestADamagedPageThatAThreadWasRefusedKillsNobody`.
