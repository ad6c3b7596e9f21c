# A backup that was "saved" did not restore

Status: fixed. Rank A14.

**Found by** the backups tester, a model. Known bug 2 was in [the journal](../../design/backups.md).

| Script in `backups/` | Cause | Fix |
|---|---|---|
| `role_search_path.py` | The role's search path was set after the load, so an index's function could not find another | See [the settings](../fixed/restore-changes-answers.md) |
| `large_row.py` | `COPY` holds a row several times, and the new cluster had 2 GiB | It has 6 GiB, and the error names memory when that is the cause |
| `constraints_block_restore.py` | A cast through text was not seen to read the clock. A child's own copy of a check outlived its parent's. PostgreSQL 15 has no `NOT VALID` foreign key on a partitioned table | Such casts count. Checks are lifted in rounds and put back children first. The key goes to the partitions, and the restore says so |
| `small_holes.py` | Holes under 1 MiB were archived as zeros | Every hole stays one |
| `clean_dump_fails.py` | `--clean` hollows a view out before it drops it, with types that an empty database lacks | That statement may fail, like the drops |

## The trial

That list was the second of its kind, and a load runs the app's own functions, so no list can be complete. A backup now loads its dump, as it is made, into a cluster that is then thrown away.
It uses the restore's own code and only what the backup holds, as a restore to a new app would. If that fails, so does the backup, with the statement and the reason.
This is what happens to known bug 2: an index that a wrongly immutable function now breaks, or a `regclass` value that names an index.

A generated column on such a function is worse: it loads, with other values, since a dump has none. So each generated column is compared with its expression,
in the live database (has the function drifted?) and in the trial (did it read a table that was not loaded yet?).

The trial cluster is on the node's own disk, without `fsync`. In the volume it would send the whole database to three replicas for each backup, and need the quota.

**With no room for a trial.** It gives up if it would leave less disk free than it holds (256 MiB to 8 GiB), or pass three times the app's limit. At first the backup was then called saved, with a remark.
Now the verb fails, and the folder does not get its name. The files are kept under another, since to drop them would keep an app's data in just when its node is in trouble. An earlier release's client still prints only the remark.

**Limits.** The trial does not check that the data fits the app's disk limit again; a restore that does not says to raise it.
An app whose function needs a search path that only its own sessions set gets no backup until it declares that path. `pg_dump` through `tidewell run` is never refused.

**Cost.** A backup takes about as long as a restore, and a second PostgreSQL's memory. The dump holds its locks until the trial has taken the rows. An app's backups take turns.

**Tests.** `TestWhatIsSavedRestores` in `test/e2e`, `TestBackupOfALargeRow` there under the tag `long`, `TestABackupThatCouldNotBeTriedIsNotCalledSaved` there, `TestADumpThatCouldNotBeTriedSaysSo` in `internal/host`, and `TestArchiveKeepsSmallHoles` in `internal/store/volume`.
