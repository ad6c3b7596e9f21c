# Whole loads beside paging alone

Topic: Tests and measurements. In a light storm, whole loads cut the median to 0.7 of paging alone, and do not shorten the slowest wake. Stands: yes.

[Whole loads](../design/whole-restores.md) and [the new fault path](../design/faults-without-convoys.md) were built side by side. This asks whether both are needed.
Commit `9b8f8ff7` has both, with throwaway switches and the scripts in `exp/`:

    bash exp/build.sh
    bash exp/run.sh 'new new:LAZY=1' 'new:SHALLOW=1 new:RTIO=1'    # six times

Each variant gets a copy of one deployed crowd, and runs
`tidelab bench storm --train 0 --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --idle 0s --window 4s --follow 1s --wakes 92 --node-flag=--no-standby` with seeds 71, 72 and 73.
Three nodes had 8 cores each of a quiet 32-core machine. Each variant has 276 wakes, too few for a p99, and none was missed. Every run is listed; times are in ms.

| | Both | Paging alone (`LAZY`) | Both, faults in the real-time I/O class (`RTIO`) | Both, bulk queue a quarter as deep beside faults (`SHALLOW`) |
|---|---|---|---|---|
| p50 | 54, 66, 58 | 81, 91, 77 | 65, 62, 56 | 79, 74, 74 |
| p90 | 94, 111, 128 | 171, 178, 152 | 134, 116, 121 | 165, 130, 159 |
| Mean of the slowest tenth | 147, 178, 212 | 190, 227, 250 | 173, 186, 235 | 207, 192, 225 |
| Slowest | 221, 425, 697 | 223, 462, 615 | 231, 402, 719 | 251, 382, 480 |
| Next requests, p99 | 92, 125, 135 | 92, 136, 116 | 95, 117, 130 | 107, 129, 114 |
| Faults on the disk, a wake | 51, 54, 57 | 175, 164, 178 | 59, 56, 60 | 88, 72, 78 |
| CPU a wake | 269, 304, 281 | 297, 330, 296 | 285, 284, 272 | 302, 289, 295 |
| MB read a wake | 61, 60, 68 | 50, 49, 59 | 60, 60, 69 | 63, 59, 63 |
| MB resident a stack | 81, 81, 87 | 54, 53, 63 | 79, 79, 86 | 76, 75, 78 |

- **Both stay.** With each seed, whole loads give 0.66 to 0.75 of the median and 0.77 to 0.85 of the slowest tenth. They cost a fifth more reading, and about 26 MB a stack.
- **The slowest wake is no better.** With seeds 72 and 73 it is six requests to a 512 MB heap, which is paged either way, with 1,000 to 1,500 faults on the disk.
- **The real-time class gains nothing that shows,** so faults keep the ordinary one.
- **The shallow queue is left out.** Its median and slowest tenth are worse with each seed. It did shorten that one large wake, in both runs where it was the slowest.

Whole loads with the earlier fault path were not in this set, and only this storm was run. [Other scenarios lose](what-whole-loads-cost.md).
