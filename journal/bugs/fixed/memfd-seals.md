# A memfd made with `MFD_NOEXEC_SEAL` is read-only after a wake.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Writes failed with `EPERM`, and the seals were 0x3e in place of 0x20. If it is mapped, the app boots.

**Cause.** `openObjects` in `engine/fdstate/object.go` adds `F_SEAL_EXEC` to an executable memfd, and the kernel then adds the write seals too.

**Fix.** A nameless file's mode is saved, and set before its seals. For an earlier image it follows from the seals. A deleted file no longer comes back with mode 0777.

**Test.** `TestStateSurvivesSleeps`, case `modes_and_seals_of_nameless_files`. The find was `memfd_comes_back_sealed`.
