# Two suspected regressions of the speed work

Topic: Tests and measurements. Gitea's queues come from a load at its capacity, and `3674944e` has them too. On a crawling disk the old and the new door refuse the same wakes, in a model. Stands: yes.

## Gitea

In [`variety` with steal](variety-of-67b46f6b.md), over a hundred of Gitea's next requests were late in two runs of five with the seed 660201.

**The seed is the cause.** We printed the storms' plans. In its second storm, a Gitea draws the top share of the traffic, 26 requests a second, and wakes in the storm's first instant.
Of the other eight storms of the three seeds, one gives a Gitea that share, 8.6 s after the surge, and the rest give at most 9 a second. Most of its pages run `git`.

So one Gitea got that rate alone, with a quarter of the time stolen. Three nodes and the client shared four cores of a busy machine. There was one run of each, new first, and our own builds disturbed both.

    bin/tidelab bench variety --runtimes gitea --stacks 1 --hot-wakes 1 --idle 2s --follow 6s --window 2s --long-rest 0s --wakes 4 --floor 3 --seed 660201 --rate 26 --node-cores 0

| In ms | `3674944e` | After the speed work |
|---|---|---|
| 607 requests after wakes: p50, p99; late | 331, 1,337; 167 | 257, 1,068; 129 |
| 460 with no wake: p50, p99; late | 392, 2,898; 174 | 290, 832; 74 |
| Processor time of each storm, s | 7.6, 7.0, 8.0, 8.0 | 7.4, 6.9, 8.3, 7.8 |

It queues with no wake at all, and on the release. Near its capacity, small things decide whether a queue forms, which fits two runs of five. Nothing was refused.
**Not shown:** that the new code's loads take no more of the cores from it during a surge. The hot node was busier in those runs.

## The refused wakes

[One `mixed-storm`](storms-of-67b46f6b.md) refused 10 wakes while the disk read 55 MB/s. That storm needs some 18 s of such a disk, so the door has to refuse.
`TestAStormOnACrawlingDiskRefusesOnlyWhatItCannotRead` plays it against the door's model: 22 of 40 wakes are refused, each in time. **The door of `3674944e` refuses the same 22.** At 500 MB/s neither refuses any.

**Not shown:** the model gives both the same reads, and a first wake now reads more ahead. No real storm ran on such a disk.
A spell like that also left [streams priced too high](../bugs/fixed/stall-prices-streams.md) afterwards, which is fixed.
