# A home whose host is busy gives the wake to its standby

Topic: Speed under load. Steal in the last seconds foretells a slow wake, and the standby has another host. On machines with much of it, that halved the median and cut late wakes from 8 of 29 to 1 of 22.

## The problem

In [the first run on separate machines](../runs/fleet-share-on-machines.md), every wake over 700 ms had seconds of steal, although only two of its machine's eight cores were busy. These are virtual machines on shared hosts, as many a fleet's would be.
*Steal* below is the time that the processors waited for the host, over the time that they worked.

| Steal in the 3 s before the wake | Wakes | p50, ms | Over 500 |
|---|---|---|---|
| Under 0.1 | 23 | 193 | 0 |
| 0.1 to 0.5 | 38 | About 230 | 4 |
| 0.5 to 1 | 10 | 272 | 2 |
| Over 1 | 19 | 506 | 10 |

At any moment one or two of six machines had much, and it lasted from ten seconds to minutes.

## What a node can do by itself

**Our first guess was that steal is the price of waking a halted core,** which polling would avoid. That is a small part of it. A small program made 600 steps, in each of which one thread works for 30 µs and another reads 16 KB for it. Six machines ran each variant 363 times, shuffled.

| ms for the chain | p50 | p90 | p99 |
|---|---|---|---|
| Threads go where they like | 120 | 245 | 446 |
| The same, with an idle-class spinner on every core | 102 | 206 | 388 |
| Both on one core | 92 | 141 | 199 |
| Both on the core that takes the disk's interrupts | 73 | 104 | 179 |
| The same, with a spinner there | 64 | 99 | 128 |
| No chain: 256 MB in large reads | 101 | 240 | 330 |

Keeping all cores awake only asks more of a host that is short, and steal rose fourfold. Using fewer cores helps. But an app can see its affinity, and its children inherit it, so at first only [the pager's thread moved](chains-without-sleeping.md). [The app's now follows](one-core-for-a-chain.md).
The product then ran on the same machines: six requests at once on new routes, to Node and Python with 1 GB.

| p50, p90 in ms | Three machines with little steal | Three with a core or more |
|---|---|---|
| The pager sleeps for each read | 401, 662 | 778, 2,480 |
| It spins | 327, 560 | 769, 2,345 |
| It spins on the disk's core | **296, 420** | 716, 1,958 |
| Later, at another commit: faults alone | 416, 1,057 | 835, 2,337 |
| … the whole heap streamed at once | 542, 744 | 1,167, 3,426 |

**The second guess was that a stream, with few steps in a row, would bear steal better. It was wrong too.** On such a host the same work takes twice the processor time, and a stream doubles the work. No way of waking meets 500 ms there.

## So the wake goes elsewhere

A home already [offers a wake to its standby](scheduling.md#what-each-move-costs) if it expects to add 100 ms, and the standby under half of that. It now counts 200 ms for each unit of steal, averaged over about 2.5 s. So offers begin near 0.45.
Nodes that share a machine see the same figure, and move nothing for it.

Nine machines played 540 wakes, with the rule on in every other 7 s.

| The home's steal | Off: wakes; p50, mean; over 500 | On |
|---|---|---|
| Under 0.45 | 217; about 130, 145; 0 | 229; about 130, 142; 1 |
| 0.45 to 1 | 22; 230, 261; 1 | 21; 176, 196; 1 |
| Over 1 | 29; 321, 398; 8 | 22; **155, 201; 1** |
| All | 268; 143; 9, the slowest 1,004 | 272; 130; 3, the slowest 641 |

55 wakes ran on their standbys, for this reason or another. **Cost:** one read of `/proc/stat` a second, and the next sleep's copy goes the other way.

With the rule always on, [fifteen machines](../runs/fleet-share-on-machines.md) met busier hosts, and 14 of 67 wakes on homes with steal over 1 were still late.

[A later entry](choosing-a-node.md) lowers that threshold, and weighs what follows.

**Left.** A host that becomes busy during the wake, as in one of those three; a standby that is no better; an idle machine, which has no steal to show; and awake stacks, which stay and were up to 433 ms late.
Waking on both and keeping the first would need two claims, of which the loser has already spent its images. A third copy of the images would give a third choice, for half as much disk again.

**Test.** `TestAWakeIsDelayedWhileTheHostKeepsTheProcessorsWaiting`.
