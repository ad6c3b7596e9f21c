# A backup of `/data` that met a drain or a stop crashed the node

Status: fixed. Rank B2.

**Found by** the life-cycle tester, a model: `lifecycle/backup_panics_node.py`.

**How it showed.** The node exited with a nil pointer dereference in `Frozen.Survey`, in one of the first three drains beside a stream of backups. Every awake stack on it lost its memory and cache.

**Cause.** An eviction freezes the stack, lets go of `sleepMu`, flushes, and takes the lock again to save. The backup's pause took the lock in that gap. It was the one piece of work beside the parts
that was not a guest, so nothing told it of the freeze. Its own freeze failed, since the processes were traced already, and left nil in place of the eviction's handle.

**Fix.** The pause is a guest (`Instance.WhilePaused`). A guest waits for a thaw, and a freeze refuses while there is one, so the two never overlap. Keeping the old handle on an error would have
stopped the panic alone, but the backup would then have thawed a stack that was being saved.

Guests were only a number until now. Each has a context of its own, and `EndGuests` ends them and admits no more. A restore and a planned stop both need that.

**Cost.** The call that archives `/data` wakes all three parts. In `tidewell backup` the dump has just done so.

**Tests.** `TestABackupsPauseLeavesAFrozenStackAlone` and `TestEndedGuestsMakeWayForAFreeze` in `internal/host`.
