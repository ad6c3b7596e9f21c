# A due time within a suspension was called if the resume came within 3 s of it.

Status: fixed. Rank B.

**Found by** a tester, a model.

**Cause.** The replicas other than the home looked at the suspension only in their turn, 3 s later.

**Fix.** They look at the due time too.

**Test:** `TestATimeThatASuspensionSkippedIsNotCalledAfterIt` in `internal/lab/sim`.
