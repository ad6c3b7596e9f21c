# An overloaded app with very uneven answers is limited to less than it can do.

Status: partly fixed. Rank C.

**Found by** a tester, a model, in the model of `internal/front/line`.

**How it shows.** At 1.2 to 10 times its capacity, a quick route keeps 58 to 65% of its rate if as many requests go to a route that takes 2 s and does not queue.
An app with no queue, whose upstream slows by degrees to 10 s, has 4% of 100 s of requests refused before the limit is lifted.

**Cause.** All routes share one limit. It starts from the fastest answer ever, and each step up takes a trial of several answer times. See [the run](../../runs/breaking-repair-and-overload.md).

**Partly fixed.** When the slow route's first answers came, the limit took them for a queue and stepped down twice. It then needed 30 s to climb. Now a leap in some answers, while the app gives far fewer than it has, doubles the limit.
So does each trial of over a second in which the rate grew with the limit. Both end once the app has shown a queue near its best rate.

| Share of its rate in the model: median, and worst | Before | Now |
|---|---|---|
| At 1.2 times its capacity, 30 seeds | 99%, 58% | 99%, 72% |
| At twice, 30 seeds | 74%, 58% | 84%, 71% |
| At ten times, 10 seeds | 66%, 60% | 75%, 67% |

**Cost.** The limit overshoots further: after ten times the capacity, the slowest answer took 4.3 s where it took 2.4 s. Shorter trials on the way up gained nothing. With them and doubling for quick answers too, an app stayed slow after its overload.

**Tests.** `TestALimitSoonSuitsSlowAnswers`. `TestALimitStillStarvesAnUnevenApp` is expected to fail: the quick route keeps just under 80%, where it kept 59%.
