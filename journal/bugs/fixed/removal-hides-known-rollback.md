# `remove` let an app go on from a disk that was known to be old.

Status: fixed. Rank A.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `remove_drops_known_newer_writes`. It was never released.

**How it showed.** `status` gave the advice for a harmless reboot. The app then answered without an acknowledged row.

**Cause.** A log that was short of its mark was treated as one that has no mark.

**Fix.** The mark stays a bound. If only a voter that is gone or damaged can have had those entries, the group counts as stranded, and needs `recover`. `status` says so before the removal.

**Cost.** None. A reboot takes that proof with it.

**Test.** `TestADiskThatIsKnownToBeOldGoesOnOnlyByASalvage` and `TestAnAppOnADiskThatIsKnownToBeOldNeedsRecover`.
