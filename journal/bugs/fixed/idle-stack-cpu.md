# An awake stack that does nothing takes about 0.6 of the CPU that it did, and the aim is half.

Status: closed. Rank C.

**Found by** the developer, a model, with `tidelab bench idle-awake`, run side by side with `53947997` on a busy machine.

**How it shows.** After [two rounds of fewer polls](../../design/resting.md#the-second-round), four pairs gave 0.47, 0.62, 0.66 and 0.74 of the release's CPU for each stack, beyond what the nodes take while the stacks sleep.
With the nodes' own resting counted in, they gave 0.40 to 0.49. No pair has run on a quiet machine.

**Cause.** Much of the rest is the programs' own, and the same in both. Redis's ticks take 0.07 to 0.09% of a core. The measured minute also has a new database's first autovacuum, with its page faults and its replicated writes.
The node's largest polls are now the walk of `/etc` and each app's held files, every 10 s, and the survey each minute.

**Why it stays.** Each of those is about 3% of the figure, and would have to follow events. No test holds this, as it is a benchmark's figure.

**Closed, and not fixed.** It is a missed aim of cost, which neither the brief nor the manual promises.
