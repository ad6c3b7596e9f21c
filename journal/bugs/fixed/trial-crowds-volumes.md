# One app's backup made another app's writes fail for lack of disk

Status: fixed. Rank C.

**Found by** the second tester of operations, a model: `trial_refuses_writes.py`. It came with [the trial](../fixed/backup-does-not-restore.md), and was never released.

**Cause.** A trial left as much of the disk free as it held itself. But a volume counts as full once less is free than *it* holds, and it may be far larger.

**Fix.** A trial also leaves what the node's largest volume takes, and 256 MiB on top for what it writes between two looks.

The same trial used the node's newest PostgreSQL, and so failed beside a later version, which CI showed. It now takes the major version of the app's database.

**Cost.** Each backup lists the node's volumes once. On a crowded node more backups fail as untried.

**Tests.** `TestATrialLeavesRoomForTheLargestVolumeThatHasAny` in `internal/host`, and `TestRestoreInPlaceBesideALaterPostgres` in `test/ops`.

**The first fix went too far.** The next tester found that one large app made every backup on its node fail, though its volume was full already and had nothing to lose. Such volumes no longer count.
[That failed some backups](crowded-node-fails-backups.md).
