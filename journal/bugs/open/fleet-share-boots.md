# In its one run at full size, `fleet-share`'s sleepers booted or were refused, for a cause that is not known.

Status: open. Rank C8.

From the developers' own run; they are models. [The run](../../runs/full-storm-of-c1282c40.md#fleet-share-failed) has the figures.

**What is known.** The same program missed no wake of `full-storm` on that machine. A rehearsal with tiny heaps woke all from images, but 10 of its 15 wakes after the renewal took over 500 ms, on shared cores.

**Guesses, none checked.** The run needs about 50 GB, so the disk may have been too short for the images. Or the renewal, with its period cut to a minute, had not ended. Run it again with `--keep`, and read `status` and the nodes' logs.

**Test.** None: the scenario's test is of a tiny size, and passes.
