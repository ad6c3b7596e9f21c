# Wakes in a storm miss the target of 500 ms at p99, and the target's 1,000 machines have never run.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 45.

**How it showed.** The p99 is 660 to 690 ms for the mixed storm, about 1,300 ms for 13 kinds of app, and about 3,100 ms on two cores. The largest run had 827
machines.

**Cause,** from reading. [wake-roofline](../../design/wake-roofline.md) says where the time goes. Some late wakes are unexplained.

**Test.** `load/storm_misses_target.py` in `test/known`, expected to fail. It is a small storm on two cores; `tidelab bench` has the real ones.
