# What an awake app had deleted stayed on its replicas' disks

Status: fixed. Rank C.

**Found by** the third tester of operations, a model. `5369cf9` keeps the room too.

**How it showed.** A restore failed for lack of disk. `status` then showed 30 MiB, but each replica took 370 MB, and backups had no room for their trial until the app slept.

**Cause.** Deleted blocks are freed at a checkpoint, and one came only after 16 MiB of log or a rest. A deletion of any size logs a few bytes.

**Fix.** A replica asks its log for a checkpoint once a volume holds 32 MiB of such blocks. It does not checkpoint the volume by itself, which could come between the two parts of a diff.
More checkpoints could slow an app that overwrites much, but that leaves about 16 MiB between two, and so stays under the bound. Blocks that a backup is reading stay as before.

**Cost.** One checkpoint after each large deletion.

**Test.** `TestDeletingMuchGivesTheDiskItsRoomBackWhileTheStackIsInUse` in `internal/stack/ledger`.
