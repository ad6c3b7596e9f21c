# A restore killed the app for good, lost files or later commits, or took effect after it had failed

Status: fixed. Rank A8.

**Found by** the backups tester, a model. The restore stopped the app, and assumed that nothing else had `/data` or the database.

| Script in `backups/` | How it showed | Cause | Fix |
|---|---|---|---|
| `run_commits_lost.py` | A command committed to SQLite after the restore, and the row was gone | It kept the deleted files open | The swap ends all other guests, and refuses new ones until it is over |
| `restore_with_run.py` | Every boot and verb failed with `Directory not empty` | A command made its folder again between the swap's two moves, and each later attempt repeated the same `mv` | The same. `mv` also gives what is in its way a numbered name, which frees an app that is stuck already |
| `restore_swept.py` | "Restored", with no photos | The app's own sweeper walked into the staged files, and deleted those that the old database did not name | The volume leaves the staging folder out of its listings. A digest of the staged names, sizes and times is checked once the app has stopped |
| `restore_cancelled.py` | Ctrl-C gave a plain failure, and the data was replaced seconds later | The whole swap ignored the caller, also while it waited for the app to stop | The caller can call it off until the commit, and the app then boots again. The client says that a swap which has begun goes on, and the app's log says whether one did |
| `restore_leftover.py` | After a crash, half a cluster filled the quota | Any guest counted as a restore, so a boot for a command kept the folder | Only a restore that is loading counts |

The digest alone would have been safe, but an app with a sweeper could then never be restored. A mode of 0300 on the folder needs no help from the volume, but makes the app's walks fail while it still serves.
Since `ls` no longer shows the folder, the tests that look for leftovers now ask for it by name.

A restore triples the disk limit and keeps the stack awake, and its input had no time limit. That came from reading. It now fails after two minutes without input, or a day in all.

**Cost.** A restore kills running commands and backups, which are told why. A swap walks the staged files once more while requests wait.

**Tests.** `TestBackupsBesideOtherWork` (`commands`, `stuck`, `hidden`, `cancel`) in `test/e2e`, and `TestABootForACommandRemovesAnInterruptedRestoresCluster` and `TestStalledInputEndsARestore` in `internal/host`.
