# Two voters without a log waited for each other.

Status: fixed. Rank C.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `two_absent_founders_deadlock`. It was never released.

**How it showed.** One had missed the creation, and the other had a disk from before it. With the third whole and up, the app answered 503.

**Cause.** Each held that the other might know better.

**Fix.** The whole replica tells each that the other has no log. They begin empty, but in doubt, so that they cannot outvote it.

**Cost.** Two folders that are lost together across reboots are filled from the third without `recover`, if the members have never changed.

**Test.** `TestTwoVotersWithoutALogAreFilledByTheThirdAndNeverOutvoteIt`.
