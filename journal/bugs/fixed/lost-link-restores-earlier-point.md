# The loss of an app's newest link passed as an earlier point

Status: fixed. Rank A.

**Found by** the archive's author, a model, and first kept as a limit.

**How it showed.** `restore-cluster` succeeded with older data.

**Cause.** Nothing else named the newest link.

**Fix.** A third object, written after each link, names it. The restore fails, and gives the `--point` that restores the earlier one. Data without a link cannot serve as that sign: a node that dies in an upload leaves the same.

**Test.** `TestNoEarlierPointStandsInForALostLink`.

**Cost.** One small write for each upload.
