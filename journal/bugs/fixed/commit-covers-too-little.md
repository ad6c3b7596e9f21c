# A default SQLite commit, or a write before another file's `fsync`, was rolled back when the home died.

Status: fixed. Rank A5.

**Found by** the storage tester, a model: `storage/sqlite_default_commit_lost` and `fsync_earlier_write`.

**How it showed.** The home was killed within 2 s of the acknowledgement, and the row or the other file's content was gone, in 6 kills of 6.

**Cause.** Changes that nobody syncs wait up to 2 s in the open batch. `fsync` committed only up to the last batch that had changed its own file, although the manual promised
every earlier write. And SQLite's default commit is the `unlink` of its journal, with no sync after it. A local disk loses that only in a power cut; here any takeover did, and the next owner found a hot journal.

**Fix.** On `/data` every `fsync` commits all changes so far. So does removing or renaming a file that was synced, which also covers the common write, sync, rename.
The mark is lost with the mount, so a name that ends in `-journal` counts as well, for a transaction that spans a sleep; emptying such a file is the commit of `journal_mode=TRUNCATE`.
A tester then lost the rename of a file that was synced before a sleep, so renaming any file that is older than the mount commits too. Its removal [came later](old-file-removal-rolled-back.md).
Committing every `unlink` would make `rm -r` wait for a quorum once a file. PostgreSQL's volume is as before, since it syncs all that it relies on.

**Cost.** One more round to a quorum for each SQLite transaction in rollback mode, and an `fsync` also waits for other files' pending writes.
Renaming 3,000 files that were older than the wake took 5.3 s, against 1.0 s at `5369cf9` (one run, on a busy machine).

**Tests.** `TestWhatEndsATransactionCommitsEveryEarlierWrite`, `TestRemovingFilesThatNobodySyncedDoesNotWaitForTheLog`.
