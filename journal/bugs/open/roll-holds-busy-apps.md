# A roll of reboots can hold a busy app's requests for up to 4 s, and a visitor who meets a sleeper's renewal waits for its boot.

Status: open. Rank C.

From the developers' own runs; they are models.

**How it shows.** In [the one run of `rolling`](../../design/rolling.md#on-a-quiet-machine), awake requests had a p99 of 989 ms during the kernel patch, and 4 of 61 wakes during the libc update were cold. Nothing was refused or lost.

**Cause.** Not traced on that machine. Each turn holds a busy stack twice: `prepare-reboot` saves it with its keys, it wakes again at once, and the stop does the same. Both are likely to cost more than a plain stop, since Redis is stopped and its keys stored while requests wait.
To leave busy stacks to the stop would halve the holds, but `prepare-reboot` could then not tell of a cache that cannot be kept.
A sleeper that has gone unused for long enough is still renewed by a stop. That run's short `--renew-within` makes that 40 s, where the default has 10 minutes.

**Test.** `tidelab bench rolling`.
