# An app that rewrote files during a slow backup or a replica's copy could fill its node's disk.

Status: fixed. Rank B13.

**Found by** the storage tester, a model: `storage/backup_pins_disk` and `copy_pins_disk`. Under `--disk 128M` an app filled 700 MB in seconds, and lost its memory.

**Cause.** While any snapshot was open, no replaced block was freed, not even those written after it. Overwrites are never refused, so the block file grew by all that was written.

**Fix.** A snapshot keeps a bitmap of the slots that it reaches, and all others are freed as usual. Birth dates would have served too, but wrap, and old volumes have none.
Several snapshots can still keep a version each. So when what only they keep is four times the disk's free room, the oldest is revoked, and its backup or copy fails with that reason.
Its blocks then fail their checksums, which must not be taken for damage to the replica: a snapshot asks whether it was revoked before it heals or reports.

**Cost.** 32 KiB of memory for each GiB and open snapshot.

**Tests.** `TestASnapshotKeepsOnlyTheBlocksThatItReaches`, `TestSnapshotsThatWouldFillTheDiskEndAndAreNoDamage`.
