# Five questions for real machines

Topic: Tests and measurements. What one machine cannot say of the fleet, and the smallest set of machines for each question.

One machine holds 500 nodes, but they share its disk, its page cache and its kernel, and no packet between them is late or lost.

| | Question | Why one machine cannot say | Machines, cores each |
|---|---|---|---|
| 0 | Does one machine's share of the whole fit its disk, its memory and the timetable? What do its slow wakes wait for? | 30 busy nodes stall its one disk | 12, 4 |
| 1 | What is the p99 of full-size wakes, at 15 a minute on each machine? | Replicas' syncs and the wakes' reads meet on one disk there | 6, 8 |
| 2 | Do wakes survive repair on real disks? | A copy there is read from and written to the same disk, and crosses no network | 12, 2 |
| 3 | What do lost packets, a slow machine and zones 80 ms apart do to a storm, in a fleet that is large enough for gateways? | Its kernel has no `netem`; `far` delays quiet wakes only, and drops nothing | 12, 2, with 72 nodes |
| 4 | Do 3,000 nodes join, take 400,000 names, and repair the loss of 5% of the machines? | It holds 3,000 member lists, but only 500 whole nodes | 100, 4 |
| 5 | Do 15,000 stacks wake within a minute on those, at what p99, and with every acknowledged write kept when machines die at the peak? | All of the above | 250, 4 or 5 |

Questions 0 to 3 are four separate clusters, which run side by side. The study's first question also asked for HTTPS. That adds round trips and no work for the disk, and `far` has [counted them](../design/round-trips.md), so it is left out.
The last runs only if 0 and 4 say that it will work. [The recipe](fleet-recipe.md) has the commands.
