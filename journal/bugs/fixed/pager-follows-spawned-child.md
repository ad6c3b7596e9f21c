# After a wake, threads that call `mremap` while another starts a child can find zeros or another buffer's content.

Status: fixed. Rank B5.

Found at `5369cf9` by the tester of process images, a model. It covers known bug 10.

**How it showed.** Whole buffers were wrong, with no error, within 9 and 14 rounds; 831 rounds without sleeps were right. Separately, memory was wrong in 1 run
of 4 when the kernel gave no function name in `wchan` ([following-memory](../../design/following-memory.md)).

**Cause.** The pager orders concurrent moves by looking at the app's threads. It looked at those of the newest process with the address space, which was the `vfork` child,
and remembered that choice. Without the `wchan` name it was blind in the same way.

**Fix.** Each look takes the threads of every process that has the address space. Climbing to the oldest ancestor would have missed a child that moves memory itself.
Before its first wake a node has a thread of its own wait for an event, and reads its `wchan`. If the name is not there, wakes load all memory first.
A process also gets 30 s to show up in `/proc`, where a starved one had 1 s before its part was killed.

**Cost.** A move of memory that has not come in opens a `pagemap` for each process of the part.

**Tests.** `TestMovesAreKeptInOrderWhileAChildHasTheSameAddressSpace` and `TestAWakeLoadsEverythingIfTheKernelHidesWhereThreadsWait`. Random moves beside a spawn passed on the old
code, so the first stalls the pager and sets the order up. The find was `mremap_beside_spawn`.
