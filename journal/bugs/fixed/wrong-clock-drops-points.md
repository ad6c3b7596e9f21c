# One node's wrong clock dropped the points of every app that it was home to

Status: fixed. Rank A.

**Found by** a tester, a model, in [a reading of points](../../runs/breaking-points.md). No release had it.

**Cause.** The home alone judged a point's age. With its clock over a week ahead, the next point or the ten-minute chore dropped all but the newest, marks included.
With its clock far behind, a new point made the one before it look old. The guarantees say that safety rests on no clock.

**Fix.** Before a point goes for its age, or if the newest seems to lie in the future, the home asks the other replicas for the time. One that agrees within a minute is enough.
If none does, the median dates and ages the points, and with fewer than three clocks nothing ages. The limits on room and number apply regardless.

| Not built | Why |
|---|---|
| Go by the monotonic clock since the node's start | A node can start with a wrong time |
| Count at most a day for each gap between points | A sleeping app would need a record every day |

**Cost.** One round trip, or 1 s if nobody answers, in a sleep or mark that thins the history. A node whose clock stays ahead seals its sleeping stacks again at every chore, in vain.
An app with one replica [was mended later](lone-clock-drops-marks.md).

**Test.** `TestAPointExpiresOnlyByTheClocksOfAMajority`, in the simulation, where the others' answers make the home's clock fast. It fails without the question. No test has a slow home, and no real clock was moved.
