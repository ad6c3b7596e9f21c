# A fork of an app with a million waiting pg-boss jobs failed to boot.

Status: fixed. Rank C.

**Found by** a tester, a model, in 2 runs of 2. It came with [the fix for repeated jobs](fork-repeats-boss-jobs.md), and was never released.

**How it showed.** `fork` failed after 20 s. `turn on workers` gave up after as long, and left the jobs put off.

**Cause.** Moving the jobs had the time limit of merely reading a queue.

**Fix.** It has 10 minutes. A wait for a lock still ends after 5 s.

**Cost.** Such a fork takes 24 s, where it took under one. The finder's script asks for 10, and still objects.

**Test.** `TestABacklogThatTakesLongToPutOffFailsNoBoot`.
