# Lone wakes, bursts, a slow disk and awake work, beside `193cba1`

Topic: Tests and measurements. With heaps of 128 MB and less, a lone wake, a burst and a slow disk are 1.6 to 2 times slower at the median than in `193cba1`. Stands: yes.

`193cba1` ("old") and `789561a7` ("new") ran in turn, three times each, both driven by the new `tidelab`, with seeds 8201 to 8203. Three nodes had 8 cores each of a 32-core machine.
Its cores waited for their host for 0.3 s in each run of the first two pairs, and for 28 and 21 s in the third. Every run is listed. A ratio is of the medians, new over old.

    sizes='--stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms'
    tidelab bench lone awake $sizes --wakes 24 --train 1 --follow 500ms
    tidelab bench burst slow-disk $sizes --burst 16 --hot-wakes 16 --wakes 32 --train 0 --window 3s --follow 1s

## Wakes

| ms | Old | New | Ratio |
|---|---|---|---|
| `lone`, 24 wakes a run: p50 | 43.5, 43.5, 43.5 | 74.2, 74.4, 84.2 | **1.7** |
| … p90 | 62, 62, 162 | 99, 92, 120 | 1.6 |
| … slowest | 90, 78, 185 | 113, 99, 143 | 1.3 |
| … CPU a wake | 106, 103, 94 | 257, 246, 271 | **2.5** |
| `burst` of 16, 32 wakes a run: p50 | 125, 127, 190 | 222, 175, 205 | **1.6** |
| … p90 | 231, 228, 270 | 271, 256, 278 | 1.2 |
| … slowest | 326, 240, 289 | 288, 342, 376 | 1.2 |
| `slow-disk`, 38 wakes a run: p50 | 253, 148, 106 | 452, 304, 238 | **2.1** |
| … p90 | 719, 352, 266 | 1,146, 596, 772 | **2.2** |
| … slowest | 1,436, 574, 519 | 1,500, 773, 1,330 | 2.3 |
| … next requests, 142 to 164 a run: p90 | 205, 217, 46 | 172, 179, 67 | 0.8 |
| … their slowest | 2 refused, 702, 566 | 435, 499, 551 | |

No first request was missed. Each bold row is worse in all three pairs, though only `lone`'s ranges lie apart.

The likely cause is [whole loads](../design/whole-restores.md), but no run here had them switched off. A random heap of 128 MB on a known route is near their worst case:
it does not pack, it is small enough to be loaded whole, and its working set would have served. On a slow disk [the fault path's added reads](../design/faults-without-convoys.md#other-scenarios) may count too.
Full-size heaps, which are paged, were not run in these scenarios.

In three runs (old's first and third, new's first) `tidelab` ended with an error after `slow-disk`'s last storm, because it could not remove its `blkio` cgroup: "device or resource busy".
Their answers were checked, but the closing count of acknowledged rows was skipped. The cause was not looked for.

## Awake

Shares of the plain programs' rate, each the median of five rounds. A round lasted only 0.5 s (`pgbench` 1 s), so a tenth is noise.

| Work | Old | New | Ratio |
|---|---|---|---|
| Empty request, 1 client | 0.33, 0.30, 0.31 | 0.31, 0.31, 0.25 | 1.00 |
| Empty request, 32 clients | 0.94, 0.87, 0.87 | 0.62, 0.65, 0.66 | **0.75** |
| … a second | 12,637, 12,358, 12,578 | 10,546, 11,146, 7,715 | 0.84 |
| Reference request, 1 client | 0.72, 0.61, 0.53 | 0.61, 0.68, 0.67 | 1.10 |
| … a second | 228, 193, 214 | 198, 192, 142 | 0.90 |
| Reference request, 32 clients | 0.78, 0.69, 0.76 | 0.72, 0.72, 0.66 | 0.95 |
| … a second | 1,202, 1,116, 1,242 | 1,103, 1,020, 863 | 0.85 |
| `pgbench` load | 0.68, 0.65, 0.60 | 0.63, 0.76, 0.70 | 1.08 |
| TPC-B, 1 client | 0.76, 0.75, 0.81 | 0.77, 0.85, 0.81 | 1.07 |
| TPC-B, 8 clients | 0.55, 0.57, 0.47 | 0.59, 0.63, 0.67 | 1.15 |
| Reads, 8 clients | 1.00, 0.94, 0.95 | 0.96, 0.86, 0.94 | 0.99 |
| `redis-benchmark` GET | 1.02, 1.15, 0.78 | 0.91, 0.95, 1.01 | 0.93 |

The reference request has not won back [what the fixes cost](what-the-fixes-cost.md). TPC-B with eight clients gained in every pair, as [one sync](../design/one-sync.md) should.
Empty requests from 32 clients lost in every pair, for a cause that is not known.
