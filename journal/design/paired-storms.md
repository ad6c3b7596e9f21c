# Paired storms, judged by counts

Topic: Tests and measurements. A seed repeats a storm for two programs, counts judge it, and each slow wait is split by its critical path. Stands: yes.

**Problem.** The slowest tenth of a storm varies by 41% between like storms, so a gain of 20% needed some 54 pairs. Faults and pages vary by 7%, and need two.
The driver also read all of `/proc` for each stack that it waited for, which took a tenth of the machine, and the nodes shared their cores with it.

| Choice | Why | Considered |
|---|---|---|
| `--seed` gives the arrivals, routes, records and entry nodes. Each arrival has a seed of its own | A stack's requests then do not depend on how fast others are answered | Seeding the data too: it is random either way, and runs must have fresh keys |
| Two runs, each with a new crowd | It works for any two programs, and first wakes are the slow ones | Switching variants inside running nodes, with learning frozen. That needs switches in the product, and once showed 0.42 where real storms gave 0.76 |
| The node counts all faults, and those over 2 ms | A count of reads misses convoys | |
| Pages are counted from outside, as private memory after the traffic | It holds for earlier releases, and for any way of loading | |
| The path comes from `Server-Timing` | Every scenario and earlier release has it, for each request, at no cost | A scheduler trace: exact, but it needs a patched node and slows what it sees |
| The floor repeats the first storms at the end, once their first requests have been rehearsed | The same requests find their pages in place | Before the first sleep: the survey would see every route, which makes the wakes easier |
| All who wait share one look at `/proc`, which rests four times as long as it took | A fifth of one core at most | |

**A check.** `193cba1` and `3de4be98` ran the same 20 wakes of Node at the same time, at a load of 880 on 32 cores. Their p50 was 453 and 642 ms, which means nothing there.
They read 171 and 168 MB a wake, and held 132 and 129 MB. With five runtimes it was 74 and 72 MB read, 232 and 214 faults on the disk, and 851 and 871 ms of CPU.

**Limits.** A stack that has moved to its standby is not among those saved in the next storm, and a long rest ends by the clock, so two runs can drift apart. A fault is timed from when a worker has it.
The split cannot tell a program's own work from its wait for a processor or a commit. The floor's pools have their connections open, so it is a little low.

**A wrong guess.** The split first took the app's phase to begin with the claim. The app is asked for only once the claim is made, so a slow claim showed as routing.
