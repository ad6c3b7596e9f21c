# Wakes in a storm miss the target of 500 ms at p99, and the requests that follow them can be refused.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 45.

**How it showed.** At `68dcb90` the p99 was 660 to 690 ms for the mixed storm, about 1,300 ms for 13 kinds of app, and about 3,100 ms on two cores. The largest run had 827
machines.

**Now.** [`fleet-share` on 48 machines](../../runs/fleet-share-of-67b46f6b.md) has a p99 of 439 ms, and 7 of 1,200 wakes were late, where 6 may be. Five were first wakes after a deploy, with both holders on busy hosts.
In [`variety`](../../runs/variety-of-67b46f6b.md) 6 of 150 wakes were late on a calm host, and 20 with steal. With steal, Gitea's next requests now and then queue for seconds: [that seed sends it about all that it can answer](../../runs/two-suspects.md#gitea), and the release does no better. None was refused.
In [short forms](../../runs/storms-of-67b46f6b.md), one storm of `mixed-storm` refused 10 wakes while reads took 29 ms, and one run of `small` had 6 late wakes where the release had none. [The release's door refuses as many on such a disk](../../runs/two-suspects.md#the-refused-wakes), in a model. The second is not traced, and may be a regression.
[On a disk of 3,000 requests a second](../../runs/rush-on-machines.md#on-capped-disks), 6 of 45 first wakes were late.

**Earlier.** [The whole fleet](../../runs/fleet-strict.md#the-result), with small stacks and short of processors, had a p99 of 988 ms. Beside faults it refused three wakes.
[On 48 machines](../../runs/fleet-share-of-1200.md), 60 of 1,200 wakes of `fleet-share` missed. 34 were slow, most of them on hosts that were short of processors. [Later, on 14](../../runs/fleet-share-of-d6f80b0b.md), 14 of 350 did, and all were slow.
[The true `mixed-storm`](../../runs/mixed-storm-of-0c2204c0.md) of `0c2204c0` has a p99 of 3,052 ms over 1,104 wakes. One of its three runs, on a host very short of processors, refused 2 wakes and 38 next requests, and failed 15. The other two had 9 late wakes of 736.
In [the true `full-storm`](../../runs/full-storm-of-6a19c98b.md) of `6a19c98b`, none of 126 wakes took over 500 ms, and no next request did. In `small`, at `5689e1c8`, 5 of 135 did.
[What they wait for](../../design/storm-roofline.md) has its own page. In a short form `slow-disk` [now meets its median](../../design/capped-disks.md#when-requests-run-out), and refused nothing.

**Before that.** [At full size](../../runs/figures-of-bd82166c.md), `bd82166c`'s `mixed-storm` has a p99 of 965 ms over 1,104 wakes, against `193cba1`'s 908. In one of its three runs even small stacks took 2 s, and 20 next requests were refused, for a cause that is not known. In the first storms of its `full-storm`, 19 wakes of 98 took over 500 ms.
In [quick forms](../../runs/storms-of-ff301f88.md) of `ff301f88`, `mixed-storm` has a p99 of 344 ms over 1,104 wakes, 0.71 of `193cba1`'s. The slowest of 52 in `variety` took 460.
In the quick `full-storm` 4 wakes of 63 took over 500 ms, and the slowest 881. Its slowest next request took 2.8 s, against `193cba1`'s 1.1. The likely cause is that [a long chain of faults makes streaming look too dear](../../design/pricing-streams.md).

**Worse than `193cba1`,** [with random heaps of up to 128 MB](../../design/choosing-whole-loads.md): `slow-disk` takes 2.2 times as long at p50, where the limit is 1.25. `lone` and `burst` are within it there, but all three take 1.4 to 1.5 times as long at p90.
Too many parts are still loaded whole in those two. In `slow-disk` they explain [only a part](../../design/pricing-streams.md#the-slow-disk-bursts-and-lone-wakes).

**Cause.** In `full-storm` at full size the slowest tenth spends 686 of 971 ms in the app's faults: the heaps are too large to load whole, and [loading their skeleton](../../design/skeleton.md) takes only a fifth off such chains. A full collection of 2 GB still takes 1.6 s, and 0.7 at the disk's speed.
In the quick `mixed-storm` the slowest 1% spend 242 of 411 ms in the app's faults, and 53 in the servers'. In `variety` the rebuild with its pages leads, then the app's faults. [storm-roofline](../../design/storm-roofline.md) has the floors.
`small` is [short of processors](../../design/node-and-tenants.md): its median is 0.9 of `193cba1`'s, and its slowest wake took 563 ms of 90 on a quiet host, and 1,007 on a busy one. Starved further, it [refuses requests](../../runs/small-failover-sweep.md).

**Test.** `load/storm_misses_target.py` in `test/known`, expected to fail. It is a small storm on two cores; `tidelab bench` has the real ones.
