# A restore into another major version changed stored generated values without a word.

Status: fixed. Rank B.

**Found by** a tester, a model: a slug made with `unaccent` in PostgreSQL 15 came back otherwise in 18.

**Cause.** No dump holds the values of generated columns, so every load computes them, with its own server's functions.

**Fix.** If the dump is of another major version, `restore` names each such column, as it names its other changes. It cannot say which values differ, nor keep them: the dump lacks them, and the column takes no other value than its expression's. To have them compared, restore into the dump's version, and use [`db upgrade`](upgrade-changes-values.md).

**Test:** `TestARestoreNamesWhatAnotherVersionComputesAgain` in `internal/host`.
