# Wakes in a storm miss the target of 500 ms at p99, and the target's 1,000 machines have never run.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 45.

**How it showed.** At `68dcb90` the p99 was 660 to 690 ms for the mixed storm, about 1,300 ms for 13 kinds of app, and about 3,100 ms on two cores. The largest run had 827
machines.

**Now.** The runs of 1,000 wakes have not been repeated. In [short ones](../../runs/storms-beside-193cba1.md) of `e25e3e3d`, the slowest wake took 625 ms of 276 in `mixed-storm`, 481 of 78 in `variety`,
and 1,712 of 63 in `full-storm`, whose p90 was 512. Only `variety`'s tail is better than `193cba1`'s.

**Worse than `193cba1`,** [with random heaps of up to 128 MB](../../design/choosing-whole-loads.md): `slow-disk` takes 2.2 times as long at p50, where the limit is 1.25. `lone` and `burst` are within it there, but all three take 1.4 to 1.5 times as long at p90.
Too many parts are still loaded whole in those two. The cause in `slow-disk` has not been isolated.

**Cause.** In `full-storm` the slowest tenth spends 250 to 680 ms in the app's faults, and the worst tenth has 1,400 to 2,900 on the disk: the heaps are too large to load whole. [Loading their skeleton](../../design/skeleton.md) has since taken a fifth off such chains. A full collection of 2 GB still takes 1.6 s, and 0.7 at the disk's speed.
In `mixed-storm` it spends about half in the app's and the servers' faults, and a third in the rebuild and its pages. In `variety` no one step leads. [storm-roofline](../../design/storm-roofline.md) has the floors.
`small` is [short of processors](../../design/node-and-tenants.md): its median is 0.9 of `193cba1`'s, and its slowest wake took 563 ms of 90 on a quiet host, and 1,007 on a busy one. Starved further, it [refuses requests](../../runs/small-failover-sweep.md).

**Test.** `load/storm_misses_target.py` in `test/known`, expected to fail. It is a small storm on two cores; `tidelab bench` has the real ones.
