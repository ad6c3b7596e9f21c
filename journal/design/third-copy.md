# A third copy of the images for a first wake

Topic: Speed under load. A whole third copy from a boot until the next seal gives a first wake one more host to choose from. It was built, gained nothing on 18 calm machines, and does not fit their disks. A later run speaks for trying it after deploys alone. Stands: it is not in the product.

**Problem.** In [the last run on busy hosts](../runs/fleet-share-of-d6f80b0b.md), twelve of 14 late wakes were a stack's first, and six had a calm third replica that lacked the images. [A model](choosing-a-node.md#which-rule) gave three holders 0.6 of the late wakes of two.

**The question,** written before the run: how often are both holders of a first wake short of processors while the third replica is not, and what does the third copy then gain? One machine has one host, so only separate ones can tell.

## What was built

The code is the commit "Keep a third copy of the images from a boot until the next seal", which the next one reverts.
After the seal of an app that has booted, the home also sends the images to the remaining replica, unless that is cramped. A home that offers a wake first asks both holders for their delay, for at most 15 ms, and offers it to the quicker. The next seal [has the copy dropped](../bugs/fixed/former-standby-keeps-images.md).

## The run

Eighteen machines of 8 cores ran `fleet-share` with a renewal before every round, so all 630 wakes were first ones. Every sleeper had the third copy, and homes used it in every other 7 s. To make room, heaps were 320 to 1,280 MB.

    --rounds 7 --heap-mb 640 --db-mb 64 --cache-mb 32 --awake 4 --registered 10 --idle 12s --follow 5s --window 30s --renew-within 40s

| In ms | Wakes | p50 | Mean | p90 | Slowest | Offered: count; p50; slowest |
|---|---|---|---|---|---|---|
| Two holders | 324 | 145 | 160 | 244 | 390 | 18; 190; 357 |
| Three | 306 | 140 | 153 | 236 | 443 | 15; 194; 320 |

None was late. The difference is noise, since only offered wakes can differ at all.
**These hosts were calm:** 0.5 s of steal in a machine's round at the median, where the earlier run had 27. A home had steal over 0.3 before 27 wakes. In 24 of those both other replicas were calm, and in 3 one was. So the copy could have helped one or two wakes of 630.
The run therefore says little of busy hosts, where the earlier count and the model still stand.

## Why it is not kept

- **It does not fit.** It is one more image for each sleeper: about 7 GB on a machine with a true share, which [had 2.4 to 11 GB free](../runs/rush-on-machines.md). The rule that protects the disk would refuse most of the copies just when they are wanted.
- **It is not brief.** We had thought of it as lasting minutes. But an update of libc renews every sleeper, and most of a real fleet's do not wake for days. So nearly all would have it: half as much disk again, and twice the traffic of a renewal.
- **Its reason has shrunk.** With the working set carried over a boot, six requests after a renewal took 190 ms at the median in this run. They had taken 324, with larger heaps.

**We may have dropped it too soon.** In [the run on 48 machines](../runs/fleet-share-of-67b46f6b.md#why-the-last-were-last) that followed, hosts were busier, and three of the seven late wakes had a calm third replica. All three followed a deploy.
A copy for deploys alone would be rare in a real fleet, which answers the second objection, though not the first in `fleet-share`. That is an estimate again.

**Not built:** choosing the standby of a booted stack by its host's steal over minutes. That copy is whole anyway, so the choice is free, but it would foretell the host of a wake days later no better than chance, for all we know.
