# An app with a deleted or nameless file open in `/data` boots at its wake if the volume is past its limit.

Status: open. Rank C6.

**Found by** a tester of the storage fixes, a model: `nameless_file.py` in `test/known`.

**Cause.** The file is saved in the image, and [made again on the volume](bug-files-change-in-sleep.md) at the wake, under the quota. A volume that stores into mappings have taken past its limit refuses that.
The wake falls back to a boot, so no named file is lost.

**Not tried.** Keeping the file itself on the volume across the sleep would end this, and needs a new record in the volume's format.
