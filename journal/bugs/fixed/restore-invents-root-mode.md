# A data.tar with no entry for `./` set /data to 755.

Status: fixed. Rank C.

**Found by** a tester, a model, at `70255fe7`. It came with [an earlier fix](restore-loses-root-mode.md), and was never released.

**Cause.** The swap copied the staging folder's mode, whether or not the archive had set it.

**Fix.** The staging folder starts with the mode of /data. It costs one `chmod`.

**Wrong guess.** That this is why the archive's folders inherit a setgid bit of /data. They do so without it too.

**Test.** `TestAnArchiveWithNoEntryForDataLeavesItsMode`.
