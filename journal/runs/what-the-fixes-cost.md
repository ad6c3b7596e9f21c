# What the fixes cost

Topic: Tests and measurements. The fixes since `5369cf9` are kept at their cost, which is timed against that release. Stands: yes.

The fixes since `5369cf9` put right answers before speed, and were kept whatever they cost. This entry times `92739ac` ("new") against that release ("old").
Nothing was tuned, and no fix was timed by itself, so each cause named here is only a likely one.

## Method

Each scenario had a fresh virtual machine that ran nothing else: 32 vCPUs of a shared AMD EPYC host, 125 GiB and Linux 6.18. Three nodes and the client shared it.
In `lone` and `awake` its disk read 1.9–3.2 GB/s, a 4 KiB read took 82–120 µs and a sync 152–204 µs, and a round trip took 50–125 µs.

Each commit was built with `make build` and driven by its own `tidelab`; the benchmark's code and apps are the same in both. Old and new ran in turn, old first, three times each,
with a new cluster for each run and no warm-up run. Every run is listed, in order. A ratio is the median of the new runs over that of the old.

To save time no stack idled before its sleep, so pools kept their connections and V8 had not compacted its heap. These figures do not compare with those of other machines in [the manual](../../docs/performance.md).

## `lone`

    tidelab bench lone --stacks 3 --wakes 60 --idle 0s --time-limit 45s

Three full-size stacks, in Node, Python and Go. The time limit ended each run at 54 wakes, too few for a p99. There were no misses.

| | Old | New | Ratio |
|---|---|---|---|
| p50, ms | 59.0, 53.1, 55.4 | 58.8, 62.9, 57.9 | 1.06 |
| p90, ms | 82.2, 72.1, 71.1 | 73.4, 75.7, 75.0 | 1.04 |
| Slowest, ms | 707, 103, 138 | 110, 133, 117 | 0.85 |
| CPU a wake, ms | 143, 125, 132 | 141, 146, 140 | 1.07 |
| Read a wake, MB | 11.3, 10.5, 11.2 | 10.7, 11.1, 12.4 | 0.99 |

The new median lies within the old runs' range, so three runs do not establish the 3 ms. Two phases did grow in every run. `app-neighbours` is new and takes 4.5 ms, likely because
an app now [waits for its servers' rebuild](../bugs/fixed/warm-app-cold-database.md). `app-volume` went from 3.1–4.0 ms to 5.3–6.0, likely for [the loop device](../bugs/fixed/sqlite-device-number.md).

## `awake`

    tidelab bench awake --runtimes node --heap-mb 256 --db-mb 120 --follow 1s --idle 0s

Each figure is a run's median of five rounds. A share is of the plain programs' rate in the same round. The host was busy in the last two pairs of runs: the vCPUs waited for it
for 0.6, 63 and 64 s in all in the old runs, and 0.6, 105 and 50 s in the new. So trust the shares more than the rates, and the first pair most.

| Work | Old, a second | New, a second | Old share | New share | Ratio of shares |
|---|---|---|---|---|---|
| Empty request, 1 client | 1,360, 1,308, 1,029 | 1,024, 265, 1,061 | 0.51, 0.52, 0.42 | 0.42, 0.30, 0.40 | 0.78 |
| Empty request, 32 clients | 13,969, 13,210, 3,718 | 11,078, 6,212, 3,989 | 1.01, 1.00, 0.44 | 0.81, 0.58, 0.53 | 0.58 |
| Reference request, 1 client | 279, 211, 249 | 179, 157, 162 | 0.76, 0.71, 0.79 | 0.59, 0.59, 0.59 | 0.78 |
| Reference request, 32 clients | 1,478, 880, 1,520 | 1,215, 820, 1,115 | 0.94, 0.94, 0.94 | 0.73, 0.69, 0.73 | 0.78 |
| `pgbench` load, thousands of rows | 656, 672, 476 | 672, 523, 485 | 0.93, 0.77, 0.79 | 0.76, 0.80, 0.77 | 0.97 |
| TPC-B, 1 client | 511, 574, 521 | 490, 333, 436 | 0.81, 0.93, 0.95 | 0.84, 0.67, 0.81 | 0.87 |
| TPC-B, 8 clients | 1,805, 1,823, 1,648 | 1,412, 1,176, 1,479 | 0.68, 0.70, 0.67 | 0.56, 0.51, 0.64 | 0.82 |
| Reads, 8 clients | 38,449, 14,028, 37,156 | 38,750, 14,924, 38,426 | 0.98, 0.93, 1.03 | 0.98, 1.01, 0.99 | 1.01 |
| `redis-benchmark` GET | 70,423, 65,617, 52,138 | 63,211, 59,524, 52,411 | 1.06, 1.12, 0.97 | 0.98, 0.95, 0.95 | 0.90 |

The reference request lost 22% of its share, and TPC-B with eight clients 18%; in these rows every new run is below every old one. By bare rates the reference request's ratios are 0.65 and 0.75.
The 0.58 for empty requests is mostly noise: the quiet pair gave 0.80. The other rows' ranges touch or overlap.

Likely causes, for requests: [a dial to the app](../bugs/fixed/shared-app-connections.md) for most of those that come through another node, and [more round trips to the home](../bugs/fixed/sent-to-dead-home.md).
For commits: [a second sync](../bugs/fixed/last-write-damaged.md).

## `storm`

    tidelab bench storm --train 0 --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --wakes 92 --idle 0s --window 6s --follow 2s

Two storms a run, over 46 new stacks: 23 with 16 MB of heap, 13 with 32, 7 with 64, 2 with 256 and 1 with 512. That is a lighter crowd than the manual's, and 92 wakes give no p99.
The disk read 2.0–3.2 GB/s, with 81–139 µs for a 4 KiB read and 156–223 µs for a sync. The vCPUs waited for the host for 0.5, 1.4 and 0.9 s in the old runs, and 1.9, 2.7 and 0.7 s in the new.

| | Old | New | Ratio |
|---|---|---|---|
| p50, ms | 88.3, 119, 98.6 | 135, 128, 125 | 1.30 |
| p90, ms | 219, 233, 217 | 622, 516, 253 | 2.4 |
| Slowest, ms | 677, 470, 413 | 1,724, 890, 486 | 1.9 |
| Next requests: p50, ms | 11.8, 14.1, 11.0 | 15.1, 13.1, 11.6 | 1.11 |
| … p90, ms | 47.7, 78.8, 38.0 | 155, 46.8, 36.6 | 0.98 |
| … slowest, ms | 383, 588, 175 | Refused, 534, 281 | |
| … refused | 0 of 733, 762 and 742 | **11** of 749, 0 of 757, 0 of 726 | |
| CPU a wake with its traffic, in each storm, ms | 381 and 603, 455 and 553, 393 and 579 | 444 and 678, 449 and 644, 396 and 532 | |

No first request was missed. At p50 and p90 every new run is slower than every old one. The size of the tail's growth is uncertain: the two worst runs also waited most for the host,
and the last pair gave 1.17 at p90. That run's logs were not kept. The likely cause of its 11 refusals is [a stall of the disk](../bugs/fixed/disk-stall-refuses.md).

Likely causes: the [wait for the servers' rebuild](../bugs/fixed/warm-app-cold-database.md), [the loop device](../bugs/fixed/sqlite-device-number.md), [a second sync in each write of a wake](../bugs/fixed/last-write-damaged.md),
[one more cgroup](../bugs/fixed/database-escapes-cpus.md) and [one more mount](../bugs/fixed/postgres-mixed-modules.md).

## Not measured

The other scenarios, wakes after idling, full-size storms, separate machines and slow disks, where a second sync should cost more. Nor any commit after `92739ac`.
