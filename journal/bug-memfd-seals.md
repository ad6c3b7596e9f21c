# A memfd made with `MFD_NOEXEC_SEAL` is read-only after a wake.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Writes failed with `EPERM`, and the seals were 0x3e in place of 0x20. If it is mapped, the app boots.

**Cause,** from reading. `openObjects` in `engine/fdstate/object.go` adds `F_SEAL_EXEC` to an executable memfd, and the kernel then adds the write seals too.

**Test.** `images/memfd_comes_back_sealed.py` in `test/known`, expected to fail.
