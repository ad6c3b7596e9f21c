# After a wake, a child that is forked while another thread is in `mremap` or `madvise` can find that range empty.

Status: open. Rank B5.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 9.

**How it showed.** 214 of 571 children, and 319 of 713, read no content and got no error.

**Cause,** from reading. The pager learns of the fork and of the move by separate events, and the child's copy of the range is made between them. See
[paging](paging.md).

**Test.** `images/known9_fork_beside_mremap.py` in `test/known`, expected to fail.
