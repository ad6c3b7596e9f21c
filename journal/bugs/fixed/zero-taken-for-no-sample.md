# A crashed app was billed as if it ran, and a wake without descriptors was billed no CPU.

Status: fixed. Rank B.

**Found by** two testers, models, at `3674944e`.

**How it showed.** An app with 300 MiB exited, and went on costing 20 s and 6,200 MiB-seconds in every 20 s until its idle time was up. With descriptors short for 0.25 s in each sleep, one wake in 13 to 45 had no CPU.

**Cause.** Zero meant three things. An empty cgroup's memory was taken for no sample, so the last was repeated, and a failed read of the CPU was stored as none. Awake time was the age of the sandbox.

**Fix.** The sandbox adds up the time in which it has any cell, and says when it has none and when it could not read. Memory counts only over that time, and CPU never goes back. A sleep waits up to 2 s for its last readings, and logs it if they do not come.

**Tests.** `TestNothingIsCountedWhileNothingRuns`, `TestAnAppThatHasCrashedIsBilledNothing`.
