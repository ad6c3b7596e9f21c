# After a wake, threads that call `mremap` while another starts a child can find zeros or another buffer's content.

Status: open. Rank B5.

Found at `5369cf9` by the tester of process images, a model. It covers known bug 10.

**How it showed.** Whole buffers were wrong, with no error, within 9 and 14 rounds; 831 rounds without sleeps were right. Separately, memory was wrong in 1 run
of 4 when the kernel gave no function name in `wchan` ([following-memory](following-memory.md)).

**Cause,** from reading. The pager orders concurrent moves by looking at the app's threads. `search` in `engine/pager/identify.go` picks the newest process with
the address space, which is the `vfork` child, and from then on sees none of those threads. Without the `wchan` name it is blind in the same way.

**Test.** `images/mremap_beside_spawn.py` in `test/known`, expected to fail.
