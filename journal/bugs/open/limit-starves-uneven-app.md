# An overloaded app with very uneven answers is limited to less than it can do.

Status: open. Rank C.

**Found by** a tester, a model, in the model of `internal/front/line`.

**How it shows.** At 1.2 to 10 times its capacity, a quick route keeps 58 to 65% of its rate if as many requests go to a route that takes 2 s and does not queue.
An app with no queue, whose upstream slows by degrees to 10 s, has 4% of 100 s of requests refused before the limit is lifted.

**Cause.** All routes share one limit. It starts from the fastest answer ever, and each step up takes a trial of several answer times. See [the run](../../runs/breaking-repair-and-overload.md).

**Test.** `TestALimitStillStarvesAnUnevenApp` in `internal/front/line`, with the tag `long`, passes only while the bug shows: the quick route keeps 59% of its rate.
