# Work that was not released

Topic: Tests and measurements. What the fixes, features and tuning of `fc0d8ab` taught. It was not released.

Commit `fc0d8ab` holds the work that followed `5369cf9`: fixes, features and tuning, mixed. **It was not released.** CI refused it when its
`TestUsageSurvivesMovesAndRestarts` failed, and the tree went back to `5369cf9`. Nothing below describes the product, unless a [bug's entry](../README.md#bugs) says that a fix was taken from there.

This entry keeps what was learned. The figures are of that code, on shared virtual machines, and were not measured again. `git diff 5369cf9 fc0d8ab -- journal` has the full notes.

## The outcome

Many changes won their own trials, and the waits in a storm did not move. New crowds on separate machines had a p99 of 660 ms, and so did `c14f7b6` beside them; `5369cf9` had 706.
So the 978 ms measured earlier for `c14f7b6` did not repeat, and no gain over it is shown. Only the two-core storm improved. The next requests of `variety`, the full-size crowd and `slow-disk` were worse.
A whole cycle of wake and sleep did fall, to about 0.6 of `c14f7b6`'s processor time (pairs of 0.60, 0.44 and 0.64).

The trials misled because they reused stacks and idled for only a second or two, so that garbage collections were cut off and came again at each wake. They also lacked a first storm and a tunnel.
Variants should be switched inside the real storm. One storm differs from the next by a quarter, so a ratio of paired waits is good to about 0.1.

## Page faults

The slowest wakes are chains of 600 to 2,000 faults. In a storm the gap between two faults had a median of 79 µs and a mean of 228, and a page's read 184 and 331. The limits are about 20 and 70.

| Tried | Result |
|---|---|
| A `SCHED_IDLE` thread on the program's own processor wakes it | In C, 70 → 15 µs a fault. In the product the gap fell from 90 to 57 µs; paired storms gave 0.94, 0.83 and 1.08 |
| That thread spins during the read | Median read 155 → 131 µs, for 8% more CPU |
| A fault insists on the address space's lock only every 2 ms | Streaming 1 GB: 792 → 450 ms |
| Spinning on that lock, with copies of 16 pages | Worse: 1,038 against 683 ms |
| 50 µs of timer slack | Helped only streams, and cost lone wakes 20 to 30% more CPU |
| A pool of memory that the host cannot take back | A wrong guess: only huge pages meet that cost |
| Keeping the shelf's huge pages for ten minutes | p99 of a 256 KB read: 4,700 and 8,200 → 2,400 and 2,900 µs |
| Five ways to guess more or less, such as streaming whole processes | Level or worse on a busy node. Over half of small reads queue behind 1 MB of guesses, so a guess costs others what it saves |
| Cheaper guesses for a stack that has a fast disk to itself | On two cores, 277 → 167 disk faults a wake, and the heaviest waits at 0.81 to 0.96. `slow-disk` was 1.06 to 1.24 times slower, so it was restricted |
| Listing only the hinted names, to hand the kernel many inodes at once | Miniflux: about 170 → 17 to 29 requests to the volume |

A second reader found three bugs here that no run had shown. The idle thread exits last, so a killed node kept its ports for over 12 s beside one busy loop. A fault that installed its neighbours could
wait for ever. And a wake-up could be left to an idle thread that had lost its processor.

Still untried: packing the pages that hold pointers apart (half the bytes in a replay), learning a new route in one wake and not four, and overlapping marking with installing (about 4 ms).

## The cost of a cycle

Together these took a cycle from 285, 311 and 391 ms of CPU to 231, 269 and 240. The wake itself did not get cheaper.

| Change | Alone, in ms a cycle |
|---|---|
| No statistics for `template1`, so autovacuum stays out of it | Idle phase 75 to 89 → 43 to 47; much of that is a first visit |
| Saving a restored PostgreSQL from `maps`, under a filter that refuses the advice that only `smaps` shows | 21.6 → 11.2 |
| A standby appends to its hot files | 14.6 → 11.4, and it writes under 2 times what it is sent, from 6 |
| One stream for three images | 4.7 → 1.6 |
| Fewer reads of manifests | 24.6 → 20.9 |

Huge pages for Go's heap, a read buffer under TLS, pinning threads, `SCHED_BATCH` and fewer scheduler slots showed nothing. Bursts of 32 wakes left the cores 65% busy: the guest's kernel queued up to 19 threads on the
core that takes the disk's interrupts while others idled.

## Fixes

| Bug | Cause, and what was tried | Result |
|---|---|---|
| `prepare-reboot` lost keys in 8 of 32 runs | Not mixed kernels, hedged pushes or dropped errors, the first guesses. The home left within the 50 ms before followers hear of its last commit. A replica took the stack for crashed, and claimed it without the images. The fix offers the wake to their holders for each claimed revision. Waiting for followers would mend only that one way of being behind | 66 of 66 runs passed |
| A drain after an update emptied a cache | The successor woke the images 200 ms before it had the old libraries. The restore now fetched what it lacked, for up to 20 s | A test held the gap open |
| A leaving standby caused a boot | It declined wakes while its copy was under way. Home and standby were made to ask alike, without waiting on each other | In simulation, 36 of 36 arrangements booted, then 6; those needed the renewed offer above |
| A takeover took 16.7 s | Not the replay of a load, as guessed: after a vacuum, 2.5 MB of WAL touched 300 MB of pages. A smaller `max_wal_size` or `checkpoint_timeout` bounds nothing. The volume counted changed blocks and asked for checkpoints, sent only blocks that differ, and read ahead | 3.7 → 0.6 s after a vacuum, 3.7 → 1.8 s after an update; TPC-B level |
| A lagging replica slowed a takeover | Its diff was paced as background work, and synced only at the end | 4.6 → 2.5 s, with the row above |
| Starved nodes refused late | Offering overdue requests again was not enough (12 of 30 cases failed, against 6 of 12). A node whose timer is 150 ms late also took nice -10 for 5 s | 2 of 66 cases failed. A first stall cannot be foreseen; a hold of 4 s was not tried |
| A signal cut `sync` short, 1 call in 200 | A held call is interruptible until it is received, and `poll` misses it. An AIO poll is completed by the caller itself, so the gate could learn of the call and sync before any output | One more system call for each output, about 0.4% of a request |
| A damaged release gave 503 for ever | Checked against its archive after a failed boot and daily, and mended in place, since running apps have the folder mounted | |
| An app that cannot start booted every 250 ms | A pause between tries, spent outside the start so that sleeps and drains do not wait for it | |
| A late poll undid `drain --undo` | Each poll carried a ticket that an undo replaces. Read-only polls would leave the first order open to the same delay | |
| An old Redis snapshot could return | An ACL cannot refuse one option of `CONFIG SET`. The file counted only if Redis had read the node's own request to stop | |
| A slow estimate of a disk stayed | It was reset only above 250 ms, but wakes avoid a node from 100. Load was blamed first | |
| Two clean-ups on a standby removed each other's images | Each was made to remove only older ones | One copy still failed on a missing layer |
| A rate-limited BullMQ job looked abandoned | Waking when the limit ends fails, as the worker waits on a timer too. The stack stayed awake | |

One app's first job failed in 2 of 22 deploys. That was its own race with `create table`: plain PostgreSQL with a `commit_delay` of 20 ms failed it 7 times in 10.

## Features

**Ceilings for tokens** were checked at the home, on the finished release, since a rollback can bring back any setting. A token could not raise a setting past its ceiling, but could keep one that was there.
Commands and stopping versions each have the app's memory limit, so they were counted too. To limit the number of apps across shards, racers claimed, counted, and gave up in turn; a counter would leak when a node dies.

**One CPU limit** for a stack was set on a cgroup above its parts, at no measurable cost to a wake. A node's thread must not enter a throttled cgroup to fork, or Go's collector waits for it.

**Usage** rode in the seal, as totals of about 30 bytes, so that repeats and older replicas do no harm. A first listing read only checkpoints, and showed 3 requests of 9 after a crash.

**Writable cache folders** in `/app`, for Next.js, were overlays in memory that the image saved. An upper layer on disk breaks at a move, and overlayfs does not accept the FUSE volume as one. An untouched folder cost a wake
1 to 2 ms once user namespaces were made ahead (5 ms each), and each megabyte about 3 ms. It needs `xino=on`, and a mapping of a file that was later copied up cannot be restored.

## The cluster

- **Relaying over kept connections** was level with dialling on a good network. With 1 s before each pair's first packet, it cut the added wait from 2,010 to 8 ms, on loopback. It doubled an idle node's connections.
  The earlier choice to dial had counted only round trips.
- **Rebalancing never ended** in three zones, at up to 900 moves a minute: a fifth of neighbourhoods had just one node of some zone. Weighting by replicas barely helped in a model (fullest node 1,363 → 1,250), and three
  neighbours of each zone did (876). On 100 machines moves then fell to 33 a minute, against 289; on 16 they rose.
- **On 100 two-core machines** first wakes had a p99 of about 1,330 ms, and a second storm 850. Contention was expected, but the tail was single wakes on unseen routes. Machines whose hosts took under 1% still had 618 ms.
  A run on 1,000 machines would cost about 1,000 core-hours, and was not made.
- **Registering 400,036 apps** on 98 machines took 301 s. A shard takes over 1,000 names a second; the earlier limit was the driver, which used one node of each machine.
- **The proxy** had seemed slower than `c14f7b6`'s for one client (0.39 against 0.45 of plain nginx). On a quiet guest both gave about 0.48.

## Checks under faults

Three trials of 5 to 8 minutes, two of them rolling upgrades, lost none of 201,036 writes. They showed that `c14f7b6` lets PostgreSQL crash on a full volume. A longer run had refusals up to 702 ms late,
probably from a busy driver, and six late wakes that are unexplained. One node's clock was 107 ms ahead, so the times of faults must be corrected for that before they are judged.
