# An upload to the archive that hangs is given up only after 6 hours.

Status: open. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, with a mock S3 store.

**How it shows.** The app's later points wait, which `status` and `tidewell_archive_lag_seconds` show. Four such uploads stop a node's archiving, and a destroyed app's files stay on the disk meanwhile.
By reading, a write of the roster that hangs is given up after 10 minutes, and only then counts in the metric. No request waits.

**Cause.** `uploadTimeout` in `stack/archive/upload.go` limits a whole upload, so it must allow for the largest. Nothing limits the time without progress.

**Test.** `TestAnUploadWithoutProgressStillLastsAsLongAsItMay` in `internal/store/bucket`, with the tag `long`, passes only while a write has no limit of its own.
