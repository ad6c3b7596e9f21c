# A node can hold on to an image for minutes.

Status: open. Rank C4.

From the developers' own runs and reading; they are models. It is known bug 34.

**How it showed.** It lasted 2 minutes and stopped a benchmark, once on `c14f7b6` and once on `5369cf9`.

**Cause.** Not known. The benchmark waits 2 minutes for the nodes to close every file of a sleeping stack, so the hold may have been endless. The path that it printed was not kept.

We read each holder of an image. An early read ends after 2 s, a copy ends when its peer stops answering, and the disk's queue gives background work a turn each second.
The pager closes its image once the stub has exited and its own tasks have ended, and each wait of those ends with the pager but one: `mapFiles` would block in the kernel if the
program had moved unloaded memory to where a library was. The benchmark's programs do not do that. A stub that is slow to exit would also fit, since the benchmark does not count it as the stack's.

**Test.** No script in `test/known` shows it. One was tried: four apps on three nodes went through 3,149 sleeps, with requests that gave up in mid-wake, children and moves.
No node kept a file of a sleeping app's image open for a minute. It did not look at processes or the page cache, which the benchmark also waits for.
