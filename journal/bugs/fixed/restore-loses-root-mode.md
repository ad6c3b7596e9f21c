# A restore lost the mode of /data itself.

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model, when comparing files after a restore.

**Cause.** The archive is unpacked into a staging folder, which got the mode. Only its entries were then moved to /data.

**Fix.** The swap copies the mode too, before it drops its pledge, so a cut one repeats that. The owner keeps all rights, which the swap needs. It costs one `chmod`.

**Test.** `TestARestoreBringsBackTheModeOfDataItself`.
