# The dashboard could show an older wake as the last one, or a wake with the wrong time.

Status: fixed. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

**How it showed.** Failed wakes never reached the plot. A tunnel's wake had a request's time, and an answer that never came was shown as 5.13 s.

**Cause.** A node recorded one wake for each session, when its first pass ended in any way. And nothing told a node that has no wakes from one that has forgotten them, or is away.

**Fix** (`stack/wakes.go`). A wake is a start that a caller brought about, so a session can have several. It is recorded as unanswered when the caller's wait for the part ends, and completed by the first
answer, or with the reason that none came. Recording it early spares watching for starts that end after all their callers have left.
Each wake names its epoch. `status` uses only one of the present epoch, and the panel calls any other "an earlier wake". Listing the nodes that did not answer would have missed a home that has restarted.

**Limits.** A wake that fails before any part is started, as without a quorum, is not recorded. A deploy or a move also makes the last wake "an earlier" one.

**Cost.** One more look at the parts' states for each request. `tidewell_part_starts_total` now counts a session's later wakes too.

**Tests.** `TestEveryWakeIsRecordedWithItsOutcome` in `test/ops`; `TestEachStartIsOneWake` and `TestAWakeCountsOnlyTimeThatSomeoneWaited` in `internal/stack`.
