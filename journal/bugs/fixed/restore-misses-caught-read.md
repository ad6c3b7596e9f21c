# A restored materialized view held its function's fallback, if the error came from a lookup in another view

Status: fixed. Rank B8.

**Found by** a tester of [the fix that fills such views again](../fixed/restore-guesses-operator.md), a model. `5369cf9` has it too.

**How it showed.** `catalog` read `prices`, and `prices` read `rates`, each with `SELECT ... INTO STRICT` in a function that catches errors. After a restore `catalog` had no prices.

**Cause.** The loader learned what a view had read from `pg_locks`. While `prices` was still wrong the lookup raised an error, and catching it freed the lock. So `catalog` did not seem to depend on `prices`.

**Fix.** A refill also compares the session's counts of scans of each materialized view and its indexes, before and after. They survive a caught error. Only the difference tells, as the counts may include earlier transactions.

**Dropped.** Filling until no view's content changes: a view with `now()` or `random()` never settles.

**What this could harm.** A view that seems to have read another, and has not, would be filled more often. A test has twenty unrelated views beside two that read each other, and counts the fills.
The counts need `track_counts`, which is on and which an app cannot change. A first fill does not read them.

**Cost.** Two more reads of `pg_class` for each refill.

**Test.** `TestARestoreFillsAViewAfterOneInWhichItsLookupFailed` in `internal/host`.
