# One wake under a wrong clock spoiled past bills for good.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`. A review had shown it on the package alone.

**How it showed.** Three months had 100 requests each. After one wake on a node two years ahead, each month billed its whole year.

**Cause.** A report was dated by its node's clock, and old rows were folded by that date. Reading found the same trust in five more places: the audit deleted its lines, the archive its older chains, and a slow node took expired tokens, gave forks too short a life, and dated lines and the roster in the past.

**Fix.** All of these [ask the node's `clock.Clock`](../../design/agreed-clock.md), which its neighbours correct. A report says how far its date may be ahead, and rows are folded only by the time that is sure.

**Cost.** A node whose clock is in doubt asks up to four others every 2 s, and a seal may wait a second for that.

**Left.** A lone node files what is used under a wrong clock at that wrong time. Books that were folded stay so.

**Tests.** `TestAReportInDoubtFoldsNoRows`, `TestAClockThatIsAheadDeletesNoLines`, `TestANodeWhoseClockIsBehindTakesNoExpiredToken`, and those of `internal/clock`.
