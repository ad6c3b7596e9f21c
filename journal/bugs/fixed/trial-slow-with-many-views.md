# A backup took many times as long with many views, or with two materialized views that read each other

Status: fixed. Rank C. It was never released.

**Found by** a tester of [the fix that brought both](../fixed/restore-guesses-operator.md), a model.

**How it showed.** With `citext` installed, 375 views with `NULLIF` took 5.7 s to back up and 1,500 took 67 s; before that fix, 2.4 s and 9 s.
Two materialized views that read each other, beside 150 unrelated ones, took 12 s in place of 2.5 s.

**Cause.** For each definition that the trial checked, the planner unpacked every parse tree before it looked at which transaction had made it. And the refill allowed one round for each materialized view in the database.

**Fix.** The query picks the transaction's definitions first, behind `OFFSET 0`. The refill allows one round for each view that was ever stale, and one more.
On a busy machine the 375 and 1,500 views then took 4.5 s and 21 s, and the backup of the two views 3.1 s.

**What this could harm.** The refill could stop too early. But a view is stale only through one that was filled in the same round or the one before, so without a cycle round N has work only if N views were stale.
The tests fill a chain of four in the worst order. The query gives the same rows as before.

**Cost.** None. Each check still passes over the catalog's rows, without unpacking them. Views that read each other still get a round for each view that was in doubt.

**Tests.** `TestATrialChecksADefinitionWithoutReadingTheEarlierOnes` and `TestViewsThatReadEachOtherAreNotFilledAgainForEachUnrelatedOne` in `internal/host`.
