# `mremap` fails with `EFAULT` on a range that was opened up partly before and partly after a sleep.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** A reservation was made writable in two halves, and could then not be grown.

**Cause,** from reading. `register` in `engine/capture/build_memory.go` puts only the half with pages under the userfaultfd, so the kernel cannot merge the
halves.

**Test.** `images/mremap_fails_after_wake.py` in `test/known`, expected to fail.
