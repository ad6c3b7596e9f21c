# A backup beside a rewind succeeded, and lacked files

Status: fixed. Rank A.

**Found by** two testers, models.

**How it showed.** The backup had ten rows from before the rewind, and `/data` from after it.

**Cause.** Only PostgreSQL's system identifier joined the two halves, and a rewind keeps it.

**Fix.** The dump's name for its cluster includes the index of the volumes' last rewind.

**Cost.** Such a backup fails, and must be run again.

**Test.** `TestABackupFailsIfARewindComesBetweenItsHalves`.
