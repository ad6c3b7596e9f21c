# A disk that ran out of inodes was not taken for full

Status: fixed. Rank C4.

**Found by** the tester of the operator's tools, a model, on an ext4 with 2 GB free. `5369cf9` has it too.

**How it showed.** A sleeping stack woke on its home, failed at a write, and booted elsewhere with no memory or cache. One app's build of 160,000 files could bring that about for its neighbours. And the node could not be drained.

**Cause.** Only uploads counted inodes. The choice of where to wake, the watch on builds and the node's reserve all counted bytes.

**Fix.** For wakes and builds a free inode stands for 32 KiB, and the rules for bytes apply to that measure too. So a wake goes elsewhere at 1,024 free inodes, and a build that holds more than are left is ended.
The reserve gives up its own inode after its last byte.

**A wrong first version** watched the smaller of the two measures. Where inodes were the scarcer, a build could then take nearly all bytes unseen. A tester, a model, found that within minutes.

**What it could harm.** Volumes and placement still count bytes alone. A volume needs no inode to grow, and a file system with one inode for each 4 MiB would have looked a hundred times smaller than it is.

**Tests.** `TestADiskWithFewInodesLeftTakesNoWake`, `TestABuildThatTakesMostOfADisksInodesIsEnded`, `TestABuildThatTakesMostOfADisksBytesIsEndedThoughInodesAreScarcer` and `TestTheReserveLendsItsInode`. The tester's script passes in its four cases.
