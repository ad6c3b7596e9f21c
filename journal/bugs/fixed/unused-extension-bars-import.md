# The empty table of a skipped extension failed an import.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`, with `postgis_topology`.

**Cause.** A dump has a `COPY` for such a table even if it has no rows.

**Fix.** A `COPY` without rows is not run.

**Test.** `TestASkippedExtensionsTableBarsARestoreOnlyIfItHasRows`.
