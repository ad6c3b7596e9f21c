# Rushes on separate machines: what breaks first

Topic: Tests and measurements. On local disks a node keeps every promise at ten times the fleet's rate of wakes, and first misses the 500 ms at about thirty times. On a disk of 3,000 requests a second it misses them at the fleet's own rate, and refuses beside a renewal.

**The question,** written before the run: at what rate of wakes does a node first break a promise other than time, and which? On one machine three nodes share a disk, which a fleet's share already fills, so only separate machines can tell.
Nine are the fewest with three in each zone, so that a silent node holds a replica of only a third of the stacks.
Nothing broke on those machines' own disks. So **the second question** is where that point lies on disks with a cloud volume's caps. Two clusters of nine ran side by side, with different caps.

## The method

`fleet-share --rush` wakes each sleeper again and again, open loop: for one window alone, for one while libc's update is renewed, and for one with a node paused as well. The fleet's rate is five wakes a minute on each node. Seven awake stacks get their traffic throughout.

    A: --rounds 2 --idle 2s --follow 2s --renew-within 2m --rush 2,5,10
    B: --rounds 1 --stacks 20 --heap-mb 192 --db-mb 24 --cache-mb 16 --lighter 4 --idle 1s --follow 1s --window 30s --renew-within 1m --rush 2,5,10
    C, D: --rounds 1 --registered 20 --idle 2s --follow 2s --window 40s --renew-within 1m --rush 1,4

A, C and D have the true sizes. A and B ran `215a49dc`, before [the last work on the wake](fleet-share-of-67b46f6b.md), and C and D `c275e35e`, with most of it. Each ran once.
The machines were virtual: 8 cores of AMD EPYC, disks of about 3 GB/s with 79 µs for 4 KiB, a round trip of 1.5 ms, and next to no steal. One of those in A to C had an earlier kernel, and could not take the others' images.

**A rush is easier than a round in two ways.** Its stacks idle for seconds, so their pools keep their connections. And only the client's own machine drops a stack's files from the page cache.
**It is harder in one:** all is renewed in a minute or two, and not in a day.

## On local disks

No answer was wrong, and the audits found every row. "Wakes" leaves out visits that found the stack still awake.

| Run; wakes a minute on a node | Wakes | p50, p90, slowest in ms | Over 500 | Cores busy; disk MB/s | With the renewal: over 500 | And a node silent: over 500; of those, boots |
|---|---|---|---|---|---|---|
| A; 10 | 90 | 134, 245, 650 | 1 | 1.0; 28 | 0 | 1; 0 |
| A; 25 | 225 | 133, 248, 460 | 0 | 1.3; 65 | 0 | 3; 2 |
| A; 48 | 435 | 116, 224, 476 | 0 | 1.8; 160 | 0 | 4; 4 |
| B; 80 | 360 | 124, 250, 466 | 0 | 2.0; 199 | 0 | 5; 5 |
| B; 165, of 200 visits | 742 | 160, 298, 1,098 | **9** | 3.6; 502 | 0 | 18; 15 |
| B; 142, of 400 visits | 637 | 174, 370, 1,185 | **19** | 4.1; 423 | 3 | 20; 18 |

- **The first promise to break is the 500 ms,** between 80 and 165 wakes a minute, which is 16 to 33 times the fleet's rate. That is with a fifth of the true heaps: at the true size, the disk holds too few sleepers to go beyond ten times.
- **Nothing else broke, since the load cannot rise further.** Beyond about 160 a minute, stacks are still awake when their next visitor comes. We did not find out whether the saves or the timers set that bound.
- **The boots are of stacks that ran on the paused node,** which a takeover allows: the slowest took 5.6 s of its 10. Two requests that were inside them got 502.
  The driver counted seven answers as misses, since replicas had moved to that node after it had looked. Two of their three stacks were awake there. The third slept, and booted on the machine with the earlier kernel; why no other holder had its images was not traced.
- **Room is the nearer limit.** A true share left 2.4 to 11 of 24 GB free. Copies to a standby and of a replica were refused for room, and were made later or elsewhere.

## On capped disks

| In ms; over 500 | C: 250 MB/s, 3,000 requests | D: 1,000 MB/s, 16,000 requests |
|---|---|---|
| 45 first wakes: p50, p90, slowest | 218, 571, 842; **6** | 175, 287, 406; 0 |
| 45 at 7.5 a minute | 153, 358, 735; **3** | 114, 240, 342; 0 |
| … in the renewal | **8 met a boot, 4 were refused** | **10 met a boot** |
| … and with a node silent | **6 met a boot, 2 were refused** | **5 met a boot** |
| 180 at 30 a minute | 159, 340, 554; 3 | 121, 211, 315; 0 |
| … in the renewal | None booted or refused | The same |

**What breaks is a renewal, and at the lowest rate.** A sleeper that is left alone long enough is stopped, booted and saved, and [a visitor who comes meanwhile waits for that boot](../bugs/open/roll-holds-busy-apps.md). On the slower disk that outlasted the 5 s, and so six were refused. Requests that followed waited for up to 12.2 s.
At the higher rate no sleeper was left alone, so each was renewed as an awake app is, beside its old version, and nobody waited. **So the cure is at hand:** renew a sleeper in that way too.
With the default of a day, a visitor's chance of meeting a renewal is 1,440 times smaller than here.

**Leads.** Two stacks were refused at two visits in a row, 40 s apart; whether they answered in between is not known. Two requests had no answer in 30 s, but they had entered through the node that was then paused.
