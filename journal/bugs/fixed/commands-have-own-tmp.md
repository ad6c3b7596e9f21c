# A lock in `/tmp` kept no two commands apart, and a command could not clear the app's scratch folders, since each had its own.

Status: fixed. Rank B.

**Found by** a tester, a model. A cron line's `flock -n /tmp/job.lock JOB` ran beside its predecessor, and `run -- rm tmp/cache/*` succeeded while the app went on serving its old page.

**Cause.** `/tmp` is a file system of each sandbox, and every command gets a new sandbox.

**Fix.** A command mounts the `/tmp` of a running command, or else the app's, and the scratch folders of the app, or else of a running command of its release. [The choice](../../design/commands-tmp.md) has the other ways.

**Cost.** What a command leaves in `/tmp` now stays, as on any machine. It counts against the 128 MiB that a sleep saves, and [at first cost more](../fixed/commands-files-cost-memory.md). The caches of npm and Bun are still each command's own. While commands keep the scratch folders of two earlier starts of the app, a new one is refused, and told why.

**Left.** [A new image with files in `/tmp` still breaks a lock](../open/image-deploy-breaks-lock.md).

**Tests** in `internal/host`: `TestACommandSharesTheAppsTmp`, `TestACommandClearsTheAppsScratchFolder` and `TestALockInTmpKeepsCommandsApartWhateverTheAppDoes`.
