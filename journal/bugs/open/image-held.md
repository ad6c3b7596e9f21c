# A node can hold on to an image for minutes.

Status: open. Rank C4.

From the developers' own runs and reading; they are models. It is known bug 34.

**How it showed.** It lasted 2 minutes and stopped a benchmark, once on `c14f7b6` and once on `5369cf9`.

**Cause.** Not known. The benchmark waits 2 minutes for the nodes to close every file of a sleeping stack, so the hold may have been endless. The path that it printed was not kept.

We read each holder of an image. An early read ends after 2 s, a copy ends when its peer stops answering, and the disk's queue gives background work a turn each second.
The pager closes its image once the stub has exited and its own tasks have ended. One of those could wait for ever, if the program had moved unloaded memory to where a file was: that was reproduced, and is [fixed](../fixed/file-reader-blocks-close.md).
The benchmark's programs are not known to do that, so this stays open. A stub that is slow to exit would also fit, since the benchmark does not count it as the stack's.

**Test.** `cluster/image_stays_open.py` in `test/known` tries it with wakes that are given up, moves, and nodes that are paused meanwhile. It has not shown the bug in 252 sleeps and moves, nor did an earlier script in 3,149.
It did report the files of an app that we left awake. Neither looks at processes or the page cache, which the benchmark also waits for.

`tidelab chaos` now looks at the nodes' open files before each fault. In [89 looks over an hour](../../runs/mid-round-check.md), with about 1,600 wakes on the rewritten pager, no idle image was open at two looks in a row.
Its apps are small, and so mostly loaded whole, and it too sees no stubs or mappings. So this stays open until a long benchmark has run without it.

**A look-alike.** On 48 machines, six of 240 sleepers still had an image or a log open after four minutes. The four that we followed were being [moved to even out load](../../design/evening-in-flight.md).
That would explain the two early cases only if their clusters had a fourth node to move to. We did not check that, so this stays open.

**A wrong guess: a file left to Go's collector.** An idle node collects only every 2 minutes, and a busy one at once, which would explain why no script shows it. So we built a node that collects every 3 s and reports each file that a finalizer closes.
It reported none in that script's 206 sleeps and moves, nor in 5 minutes of `tidelab chaos` with kills, pauses, drains and cut links. A planted leak was reported.
The benchmarks of `67b46f6b` make the same wait, and all their runs came to an end. But so did most before, so that proves no cure.
