# An app that moved memory over a mapped file and exited, just after a wake, never started again.

Status: fixed. Rank C4.

**Found by** a developer, a model, who turned a guess about [held images](../open/image-held.md) into a script. It is in `5369cf9` too.

**How it showed.** A C program used `mremap` to put its heap where it had mapped a file of 60 MiB, and exited. Its requests got 503 from then on, and its node kept the image open.

**Cause.** After a wake the node reads a byte of each group of file pages that the program had used, to spare it the faults. It names them by address. If memory that has not come in is there by then,
that read waits for the pager, like any fault. Closing the pager ended the serving of faults, waited for its tasks, and only then closed the userfaultfds. So the read and the close waited for each other.

**Fix.** The close waits for those reads after it has closed the userfaultfds, which ends them. It costs nothing. The node's other reads of a program's memory are no tasks of the pager's, or touch only pages that are there.

**What it could harm.** A read that is let go puts pages of zeros into the process's memory. By then the process is dead, as it must be at any close, and the bytes that are read are thrown away.

**A wrong guess.** The first script mapped a file of `/data`, and showed nothing: those are not read ahead.

**Test.** `TestAPagerClosesThoughMemoryWasMovedOverAFileThatItReads`.
