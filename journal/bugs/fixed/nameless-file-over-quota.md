# An app with a nameless file open in `/data` booted at its wake if the volume was past its limit

Status: fixed. Rank C6.

**Found by** a tester of the storage fixes, a model.

**Cause.** The file is saved in the image, and [made again on the volume](../fixed/files-change-in-sleep.md) at the wake, under the quota. A volume that stores into mappings have taken past its limit refuses that.
The wake falls back to a boot, so no named file is lost.

**Fix.** A rebuild that opens `/data` itself lifts the volume's limits until it ends. None of the app's code runs meanwhile, and the files had that room before the sleep.
The harm would be a limit that stays lifted, so the test writes again afterwards.

**Cost.** None for other wakes.

**Test.** `TestANamelessFileIsMadeAgainOnAVolumeThatIsPastItsLimit` in `test/e2e`.
