# What the slowest 1% wait for, and the roofline

Topic: Speed under load. The slowest wakes wait for a busy host, or for a chain of 1,100 to 2,000 reads that nothing predicts. Such a chain takes about twice its floor. Stands: yes.

The figures are from [`fleet-share` on 48 machines](../runs/fleet-share-of-1200.md), at `62e80cdc`, and from [the true `full-storm`](../runs/scenarios-beside-53947997.md), at `35186f9b`. Neither has run since the changes that this page names.

## What they wait for

| Who is late | How many | It waits for | Since then |
|---|---|---|---|
| Any wake on a host that is short of processors | 28 of 1,200 | The host, at every step. Nearly half of the slowest 1%'s wait is the app's faults | Nothing. [A third holder](choosing-a-node.md) would spare a third, by a model |
| Six requests at once after a boot, on a calm host | 5 of 1,200 | 230 to 450 ms of the app's faults. No route has been learned yet | Two were Go's, beside a needless stream: [mended](threads-abreast.md) |
| One request after a renewal, on a calm host | 1 of 1,200 | Pages, faults and running were all slow. Not traced | |
| A wake that booted | 6 of 1,200 | A library that an overlay still showed | [Fixed](../bugs/fixed/renewed-image-meets-old-library.md) |
| Six requests at once in `full-storm` | 3 of 126 | 327 to 440 ms of the app's faults, in Node and Python | Nothing |
| On two cores | 5 of 135 | [Processors](small-wakes-cpu.md#the-surge-of-small), for work of which no part is large | Next to nothing |
| On a capped disk | 25 of 113 | The disk's allowance of requests | That count is after [the last changes](capped-disks.md#when-requests-run-out) |

## The roofline of a page load

The floor is the six requests awake (55 ms), TLS (6), the bytes at the disk's bandwidth, and the faults in a row at its latency of 53 µs. Medians on the 48 machines, whatever their steal:

| | Wakes | Faults on the disk | MB | Floor, ms | Measured | Ratio |
|---|---|---|---|---|---|---|
| Node, after the deploy | 21 | 1,132 | 44 | 141 | 309 | 2.2 |
| … after an earlier wake | 77 | 416 | 74 | 117 | 209 | 1.8 |
| Python, after the deploy | 22 | 1,098 | 57 | 145 | 297 | 2.0 |
| … after an earlier wake | 63 | 400 | 90 | 124 | 222 | 1.8 |
| Go, after the deploy | 28 | 1,894 | 77 | 197, and less as its threads overlap | 308 | 1.6 or more |
| … after an earlier wake | 73 | 711 | 69 | 130 | 223 | 1.7 |

Neither cores nor bandwidth bind: the machines idled two thirds of the time, and their disks three quarters. The gap is in two places.

- **40 to 55 ms before the request is passed on,** against [a floor of about 10](before-the-app-runs.md), and 20 on the way to the home.
- **A fault costs two to three times the disk's latency.** [On a calm machine](one-core-for-a-chain.md#what-a-chain-is-made-of) that is 14 µs before the read, 100 for it, and 31 after. No step of the pager's is over 7.

Six faults in seven are the requests' own records. Each address is known only once the fault before it has ended, so only a prediction of the app's data would shorten the chain.
A stream is no way out: 512 MB take as long as the chain does, and slow it threefold meanwhile. [Buying the skeleton sooner](threads-abreast.md#what-lost-or-was-not-built) spared no faults.

**So on calm hosts the design is at about the allowed rate, 6 late of 1,023, and on shared hosts it misses.** What is left to gain there is in choosing the machine, and in cores that a node has to itself.

## The storms of `e46dc5dd`

[The roofline of one wake](wake-roofline.md) is older. The figures here are from one run of each scenario, of main with whole restores at `e46dc5dd`, on a quiet 32-core machine with 8 cores a node.
Its disk read 3.1 GB/s, and 4 KiB in 113 µs. The stacks did not idle before their sleeps, except for 3 s in `variety`. No run has enough wakes for a p99, and none missed or answered wrongly.

| Run | Wakes | p50 | p90 | Slowest | Awake, slowest | A wake with its traffic: MB read, ms of CPU |
|---|---|---|---|---|---|---|
| `mixed-storm --quick` | 138 | 82 | 161 | 302 | 44 | 65, 330 |
| `full-storm --db-mb 32 --cache-mb 16 --idle 0s` | 56 | 204 | 512 | 1,176 | 73 | 227, 1,217 |
| `variety --quick` | 60 | 153 | 434 | 980 | 245 | 168, 949 |
| `failover` of the light crowd, sleeping stacks | 85 | 103 | 282 | 625 | | |

The dead node's 29 awake stacks answered within 1,525 ms. `sweep --quick` took 1.8 times the streaming time at the median of 10, and 0.7 to 3.9.

### The three limits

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

### Two leads

**Node in `variety` shows no steady collection at the wake.** [It had looked three times slower](../runs/cost-of-right-answers.md) than in `193cba1`. In 32 paired wakes on a busy machine it read 168 and 177 MB a wake against 171 and 156. One first wake read 163 MB where its pair read 61, which may have been one.
It took 12 to 16% more faults, 4 to 450 ms of the wait being its timers. With 11 s of idling before each sleep, four pairs showed no more faults. So the likely cause is its pool's 10 s timer, which `--quick` leaves to fall due in the sleep.
That does not explain a factor of three. Those runs had three to five wakes of it, on unpaired routes.

**The JVM's first wake** took 377 faults on the disk in `193cba1`, and 383 now, in one pair. Its timers took 49 ms on the quiet machine, with 128 MB, and 7 to 11 when it was loaded whole.
