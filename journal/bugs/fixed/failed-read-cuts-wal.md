# One damaged sector on one disk made PostgreSQL cut its WAL on all three replicas.

Status: fixed. Rank A1.

**Found by** the storage tester, a model: `storage/bad_sector_wal_cut` and `mend_fails_wal_cut`.

**How it showed.** All nodes were killed after 200 acknowledged inserts. Then a leaf of ext4's extent tree was garbled on the home, or a block was lost and the
disk filled. PostgreSQL logged "could not read from log segment", then "redo done", and served an empty table. No client saw an error.

**Cause.** The volume fetched the good block from another replica, failed to write it back, and answered that failure as `EIO` on a mount that lived on.
Crash recovery takes any failed read for the end of the WAL and writes a checkpoint there, which the two healthy disks then committed.

**Fix.** The rule is now in the one function that turns errors into answers: anything but a refusal that the program has earned ends the mount first, and
the session gives the stack to another node. These were the ways to an `EIO` with a living mount:

| Path | Now |
|---|---|
| The healed block cannot be written back | The reader gets the good block. A disk fault has the replica rebuilt; a full disk does not |
| No replica supplies the block in 3 s. The replica was stopped from a goroutine, which raced the program | The mount has ended before the answer |
| A read fails with something other than `EIO` | The same. `EBADMSG` and `EUCLEAN`, which ext4 and XFS give for their own damage, count as damage and are healed |
| The store was poisoned by a failed checkpoint or snapshot | The same |
| A listing, tree page or inode is damaged | The same |

The function is often called under the mount's lock, which ending the mount used to take. Ending now cancels a context, which every append checks, and wakes the waiters afterwards.

**Cost.** A passing error, such as a lack of descriptors, now costs the stack a cold start on another node instead of one failed call.

**Tests.** `TestNothingCommitsAfterAFailedRead`, `TestAHealedBlockIsServedThoughItCannotBeStored`.

**The scripts now.** `mend_fails_wal_cut` passes. `bad_sector_wal_cut` passed with this fix, and has ended in "cannot tell" since [the node asks for checkpoints](../open/slow-takeover.md): all rows are there, but recovery no longer reads the sector that it garbles.
