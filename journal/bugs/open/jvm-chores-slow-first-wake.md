# A JVM's first wake waits for the JVM's own timed chores, which can take over 500 ms on a busy node.

Status: partly fixed. Rank C.

Found by the tester of time asleep, a model. It came with [counting that time](../../design/time-asleep.md).

**How it showed.** Nine apps that slept just after their boot, at a load of 170 on 32 cores: 77 to 625 ms, against 33 to 164 ms in `193cba1`.

**Cause.** The VM thread and the periodic thread fall due, and fault one by one through pages that no working set has yet. Not waiting for the second gained nothing that could be measured.

**Fix.** A part that is saved before its first request now has [a working set](../../design/after-a-boot.md) with what its timers touch. After a renewal, with 384 MB and a load of about 70, two such wakes waited 6 and 8 ms for the timers, against 65 and 64.

**What remains.** A JVM that had requests has only their pages, and its chores' as a doubtful guess. Those two wakes still took 580 and 669 ms, with 160 to 210 in faults. [A profile](../../design/beside-the-faults.md#java-and-ruby) shows that the rest is the loading of classes, which a first request pays awake too.

**Test.** `TestAMonthAsleepCountsAndIsNotReplayed` holds a JVM's wakes to 500 ms, as a race. It showed only at a load of 170, where other wakes are late too, so that cannot tell this cause from the others. `tidelab bench variety` reports the wait as `timers`.

Counting faults did not tell it either. With a heap of 400 MB and a sleep of 10 s, four first wakes took 133 to 186 faults that went to the disk. With `-XX:-UsePerfData` and `-XX:GuaranteedSafepointInterval=0`,
which turn two of the chores off, they took 68 to 170. Only `app-timers` differed, at 12 to 17 ms against 6 to 10, and that is too little for a verdict on a busy machine.
