# An app got a cgroup with an earlier tenant's counters and cached files.

Status: fixed. Rank A.

**Found by** a tester, a model, on one node with two accounts.

**How it showed.** An idle app with 256 MiB read a peak of 443 MiB and 6 s of CPU under `/sys/fs/cgroup`, which were another account's.
And a sleeper that got the cgroup of a build of 1.1 GB took 0.6 to 4 s to wake, and then saw no memory available.

**Cause.** Empty cgroups were kept for the next box. The kernel keeps a cgroup's peak, its CPU time and its charges for cached files, and reclaims those only when the next tenant's lower limit is written, in its wake.

**Fix.** No cgroup is used twice. The pool makes them ahead of time with their boxes, and one at a time is removed in the background.
To reset a used one was no option: version 2 cannot reset its counters, and emptying it would drop the cached files that other wakes need.

**Cost.** In `BenchmarkBox`, three alternating runs on four cores: making a box went from 11.3–11.5 ms to 12.0–12.8, which the pool does in lulls. Claiming three cells went from 3.5–3.6 ms to 3.9–4.1, since the limits are now written each time.
The kernel keeps the shell of a removed cgroup for as long as a file that it read first is cached, as it does for containers.

**Test.** `TestNoCgroupServesASecondTenant`.
