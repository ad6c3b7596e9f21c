# After a move, `dlopen` loaded a second copy of a library, or could take another file for one that was loaded.

Status: fixed. Rank B.

**Found by** two testers, both models. The manual had the first as a limit; the second was a lead from [the swap in `/tmp`](tmp-library-swapped.md).

**How it showed.** In a test of the engine, a library was replaced by a copy during a sleep, and its inode got other code. Loading that ran the first library. Two machines with like disks can do this by themselves.

**Cause.** The loader notes each library's device and inode numbers, and another machine has others.

**Fix.** A save follows the loader's list for debuggers, and finds in each record the numbers of a mapped file. A wake writes the new ones there, if they differ and the old ones still stand.
The numbers themselves [cannot be kept](../open/file-numbers-change.md). A process whose numbers had changed under an earlier release keeps its old notes until it boots.

**Cost.** A `stat` for each library at a sleep and a wake. After a move each record's page is written too. Not measured.

**Test.** `TestTheLoaderKnowsItsLibrariesByTheirNewNumbers`.
