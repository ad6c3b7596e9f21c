# An app with slow answers is sent far too much before its overload shows.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, in the model of `internal/front/line`.

**How it shows.** An app with 50 workers of 0.5 s each goes from no load to ten times its capacity. It is sent half a minute of work, most of whose clients leave. It keeps 47 to 72% of its rate over that minute.
By reading, an app that shares its processor between all its requests, of very uneven sizes, may never be limited.

**Cause.** A queue is known only from answers that get slower, which takes three or four answer times. Until then the requests look like long polls. See [overload](../../design/overload.md).

**Fixed: the starving that followed.** A trace showed that half of the loss came after the flood. Slow workers answer in waves, and answers that came while nothing grew were not counted,
so the first limit went by 34 a second where the app gave 100. The limit also took one more step down after the one that had emptied the queue.

| Share of its rate in 20 seeds: median, and worst | Before | Now |
|---|---|---|
| At five times its capacity | 79%, 57% | 95%, 82% |
| At ten times | 55%, 18% | 80%, 38% |

Counting all answers for quick apps too was tried and dropped: one with impatient clients then kept 6 to 12% in the worst of 60 seeds, against 81%. All of this was measured in the model only.

**Left.** The flood of the first two seconds, or more where a step is level.

**Tests.** `TestALimitSoonSuitsSlowAnswers`. In `TestASlowAppIsStillSwamped` the first seed now passes, and the second is expected to fail.
