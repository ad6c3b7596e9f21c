# A demotion that a hand-over cuts short leaves a pair that `remove` cannot save, and `recover` then empties a durable cache.

Status: fixed. Rank A.

**Found by** a tester, a model, in 3 of 4 runs at `3674944e`.

**How it showed.** One node of three was down. A second stopped in good order and never came back, and the first returned. After `remove` one of 30 apps stayed at 503, and `recover` took its durable counter from 5 to 1.

**Cause.** A demotion drops a voter and then enrols it as a learner. The stop's own hand-overs moved the lead between the two, and the stop did not try again. The survivor of a pair went on only with a learner, and not in the middle of a change.

**Fix.** The survivor goes on with any node that has room, and from any step of a change: see [the design](../../design/seats.md). The stop also repeats a demotion up to six times, and the leader enrols whether or not the caller still waits.
`recover` first asks the survivor to go on with nothing lost, so it no longer matters whether it or repair comes first.

**Cost.** A cluster that had only two voters, and has a third node, now heals after `remove` without `recover`.

**Tests.** `TestAPairWithoutALearnerOutlivesARemovedVoter`, `TestAVoterIsOutlivedInTheMiddleOfAChange`, `TestARecoveryThatOvertakesRepairLosesNothing` and `TestTwoGoodDisksServe`.
