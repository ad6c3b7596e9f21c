# A copy that `forks open` had saved was destroyed by its fork's `--ttl`.

Status: fixed. Rank A.

Found by a review, and shown by the tester of quorums as `opened_copy_expires`. Both are models.

**How it showed.** Seconds after it was opened, the only copy of some writes was gone.

**Cause.** An opened copy went through the same list of fields to clear as a recovered one, and every field that the list did not name survived.

**Fix.** An opened copy loses its time of expiry, and the mark of a destruction. `internal/stack/ledger/testdata/fates.txt` now says what each verb, and a lower format level, does with each field. A field without a row fails the test.

**Cost.** None.

**Test.** `TestEveryFieldHasItsFate`.
