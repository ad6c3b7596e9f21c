# The roofline of a storm

Topic: Speed under load. What the disk, the cores and serial reads allow in each storm, and how near whole restores and windows came. Stands: yes.

[The roofline of one wake](wake-roofline.md) is older. The figures here are from one run of each scenario, of main with whole restores at `e46dc5dd`, on a quiet 32-core machine with 8 cores a node.
Its disk read 3.1 GB/s, and 4 KiB in 113 µs. The stacks did not idle before their sleeps, except for 3 s in `variety`. No run has enough wakes for a p99, and none missed or answered wrongly.

| Run | Wakes | p50 | p90 | Slowest | Awake, slowest | A wake with its traffic: MB read, ms of CPU |
|---|---|---|---|---|---|---|
| `mixed-storm --quick` | 138 | 82 | 161 | 302 | 44 | 65, 330 |
| `full-storm --db-mb 32 --cache-mb 16 --idle 0s` | 56 | 204 | 512 | 1,176 | 73 | 227, 1,217 |
| `variety --quick` | 60 | 153 | 434 | 980 | 245 | 168, 949 |
| `failover` of the light crowd, sleeping stacks | 85 | 103 | 282 | 625 | | |

The dead node's 29 awake stacks answered within 1,525 ms. `sweep --quick` took 1.8 times the streaming time at the median of 10, and 0.7 to 3.9.

## The three limits

They are estimates. The load is that of the hot node's first second, with all of a wake's traffic counted into it, which overstates it.

| | Mixed: 16 wakes | Full-size: 5, and 12 within 1.1 s | `variety`: 4 or 5 |
|---|---|---|---|
| **Disk**: share of its bandwidth, as run | 1.0 GB/s: a third | 2.5 GB/s: four fifths | 0.8 GB/s: a quarter |
| … to load every image whole | 0.6 s of it, without the three large heaps | 4 s, so paging stays | Under 0.3 s |
| **Cores**: of the node's 8, as run | 5.3 | 13: the traffic cannot fit into that second | 4.3 |
| **Serial reads**: faults of the worst tenth | 538 | 1,472 | 1,027 |
| … at 113 µs and a hand-over of 76 | 102 ms | 278 ms | 194 ms |
| Floor of the slowest tenth: those, 25 ms of claim and rebuild, and about the slowest time awake | 170 | 375 | 460 |
| **The slowest tenth, measured** | 220 | 751 | 629 |

The last two rows hold the faults as they are. Fewer faults would lower the floor, at the price of the first rows.

- **The mixed storm is near its floor.** Its mean wake of 96 ms is 3 of routing, 15 of rebuild, 32 of pages, 8 of servers and timers, 23 of faults and 15 of running. Its pages need about 15 ms of the disk.
- **The full-size storm is a chain.** Each of its seven wakes over 500 ms took 600 to 1,800 faults one after another, and had read only 36 to 70 MB by its answer. A fault took 0.27 ms to serve and about 0.13 more to reach and leave its worker, which is twice the floor.
  Six requests on new routes touch about 1,000 records of random bytes, so with every pointer in place they would still need 190 ms. [Loading the pointers](skeleton.md) was tried. Loading instead is worse: twelve heaps are 4 s of the disk.
- **`variety` waits for what is not loaded whole.** Ruby with three workers over 128 MB of text was three of the slowest five, with 1,100 to 1,500 faults. The others were first wakes: a request of 8 ms to Node with 256 MB took 1,026 faults.
  In its slowest tenth the due timers take 100 ms, since they meet the first faults.

## Two leads

**Node in `variety` shows no steady collection at the wake.** [It had looked three times slower](../runs/cost-of-right-answers.md) than in `193cba1`. In 32 paired wakes on a busy machine it read 168 and 177 MB a wake against 171 and 156. One first wake read 163 MB where its pair read 61, which may have been one.
It took 12 to 16% more faults, 4 to 450 ms of the wait being its timers. With 11 s of idling before each sleep, four pairs showed no more faults. So the likely cause is its pool's 10 s timer, which `--quick` leaves to fall due in the sleep.
That does not explain a factor of three. Those runs had three to five wakes of it, on unpaired routes.

**The JVM's first wake** took 377 faults on the disk in `193cba1`, and 383 now, in one pair. Its timers took 49 ms on the quiet machine, with 128 MB, and 7 to 11 when it was loaded whole.
