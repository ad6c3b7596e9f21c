# A lock in `/tmp` keeps no two commands apart, and a command cannot clear the app's scratch folders, since each has its own.

Status: open. Rank B.

**Found by** a tester, a model. A cron line's `flock -n /tmp/job.lock JOB` ran beside its predecessor, and `run -- rm tmp/cache/*` succeeded while the app went on serving its old page.

**Cause.** `/tmp` is a file system of each sandbox, and every command gets a new sandbox. A lock in `/data` works.

**Not tried yet.** The app's `/tmp` is a part of its image, is charged to its memory and ends with its version, so a command that shared it would have to keep all that in step. One `/tmp` for all commands that run at a time would mend the lock alone.

**Test.** `TestACommandSharesTheAppsTmp`, expected to fail.
