# `mremap` fails with `EFAULT` on a range of which one part was mapped before a sleep and another after it.

Status: partly fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** A reservation was made writable in two halves, and could then not be grown.

**Cause.** `mremap` takes one mapping, and the kernel joins neighbours only if they have the same userfaultfd and the same `anon_vma`. Only the half with pages was registered.

**Fix.** Empty neighbours of stored memory are registered too. That was not enough for a range with a read-only or closed middle, whose parts each got an `anon_vma` as they were
filled. So stored neighbours are now cut from one mapping that has had a page. Both apply to older images.

**Cost.** The first touch of such an empty neighbour goes through the pager, once for 128 pages. Up to 16 MB of reserved memory between two stored areas counts as committed.

**What remains.** A part that is mapped anew after the wake has no userfaultfd, so it does not join. No event tells of it, and one for the range that it replaces lets its
thread touch it before it could be registered. `realloc` does not do this.

**Tests.** `TestARangeThatIsOpenedUpAcrossASleepIsOneMapping`. What remains is `images/mremap_fails_after_wake.py` in `test/known`, expected to fail.
