# A sleep or a survey can make a blocking write come back short, and other calls fail with `EINTR`.

Status: open. Rank B9.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 13.

**How it showed.** A `write` of 200,000 bytes returned 65,536. `epoll_wait`, and held `mremap` and `madvise` calls, can fail with no signal.

**Cause,** from reading. Stopping a thread ends its system call, and the kernel restarts only some calls. See [review](review.md).

**Test.** `images/known13_short_write.py` in `test/known`, expected to fail.
