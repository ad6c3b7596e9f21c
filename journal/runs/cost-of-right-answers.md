# What the fixes since `193cba1` cost a wake

Topic: Tests and measurements. Storms after the fixes of every known loss and wrong answer, timed in turn with that release.

Each pair ran on a fresh machine of 32 vCPUs that ran nothing else, under the driver of `193cba1`. [The manual](../../docs/performance.md#todays-code) has the commands. Figures are p50, p90 and the slowest wake, in ms.
The first storm's p90 was not kept. No run missed a wake or gave a wrong answer.

| Work | Commit | Its runs | `193cba1`'s |
|---|---|---|---|
| `storm`, 92 wakes | `5d87f81` | 149, -, 940; 156, -, 608; 151, -, 577 | 98, -, 496; 213, -, 1,862 (5 next requests refused); 108, -, 436 |
| `storm`, 92 wakes | `891cb74` | 128, 262, 696; 125, 222, 316; 126, 244, 374 | 111, 234, 998; 109, 209, 380; 129, 242, 590 |
| `variety --quick`, 51 wakes | `f777792` | 189, 482, 776; 181, 375, 536; 184, 494, 999 | 205, 365, 862; 156, 335, 774; 207, 434, 999 |

**The first storm showed 45 ms more at the median**, most of it in Node: 171 to 186 ms, against 105 and 129 in the two quiet runs of the release. Once [time asleep counted](../design/time-asleep.md), V8's idle collection fell due at the
first wake and read the heap. With that kept out, Node's median is 145 to 149 against 121 to 137.

**What is left for work on wakes.** These parts were measured apart, on a busy machine, and do not add up:

| Change | Cost to a wake |
|---|---|
| Waiting for timers that fell due | 8.5 ms in the app and 6.7 in Redis, at the median of one storm. Redis's tick is always due |
| An overlay for each stack | 1.8 ms of the rebuild, and 0.5 of the first response |
| The module that guards Redis's settings | About 0.2 ms of the cache's rebuild |
| Noting the commit index 200 ms after a last write | Not timed |

**Two leads.** In `variety`, plain Node's median was 609, 301 and 328 ms, against 95, 127 and 134, with three to five wakes a run. That is too steady for chance, and its cause is not known; another timed collection would fit.
In two storms of three at `891cb74`, Python's next requests had a p99 of 469 and 685 ms, against 177 to 329.
