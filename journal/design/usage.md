# Usage: running totals in the stack's log, outside the owner's sequence

Topic: Data and ownership. An owner reports its epoch's total every 45 s and in its seal, and a replica reports what it saw outside any epoch.

**Problem.** An operator could bill nothing but disk, and could not find a noisy app. The totals had to survive what data survives, and cost a wake and a sleeping app nothing.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| Where totals live | In the ledger's state. Moves, repair and fencing come with it, and a rewind or a fork copies only volumes and releases | Prometheus would need a series for each app, and loses what a dead node had not shown. The directory would take a write for each sleep of the fleet |
| What an owner reports | The epoch's total so far. The state enters the difference | Differences must each commit once, so they need the owner's sequence |
| Its place in the log | Outside that sequence, with only the epoch as its fence | In the sequence, a record that cannot commit stalls the tenure after 20 s. An app that only reads would be cut off by a full disk, and an idle one would lose its cache in a long partition, for the sake of a bill |
| Sites and refusals | A record with no epoch, numbered by its sender, and repeated until it commits | A site has no owner. A claim and a seal each minute would be two commits, and would set off points, standby copies and uploads |
| Who proposes that | The log's leader, else the last owner | Any replica could, but it would depose an owner that is at work |
| The disk's size in a report | The proposer's | Each replica knows it. But one that replays its log after a crash sees volumes of a later time, and would keep another peak for good |
| CPU | The box's cgroup, less what it had when its last tenant left | Reading it when the box is taken would be in the wake. A sum of cells misses those that have ended |
| What `usage` shows | Only what has committed, after asking each replica to commit what it holds | Adding the counts in memory is one round less, but a bill could then shrink in a crash |
| History | Rows of varints for hours, days, months and years, folded as they age | The state is read in each wake, where a list of structs would be decoded. An app that is busy for years has 8 KB, and a sleep adds at most one row of about 35 bytes |
| `top` | Each node reads its replicas' state files | An index in memory would cost something for each sleeping app |

**Against the kernel.** Over three wakes on three homes, `TestUsageAgreesWithTheKernelAndTheClient` found 12.525 s of CPU where the cgroups had 12.540, and 130.70 MB where they had 130.73. Requests, wakes and bytes were exact.
The missing 5 ms a sleep are most likely the kill after the seal, which no record can have. So a wake that uses under 0.25 s is more than 2% short.

**At scale.** One node on three cores of a busy machine held 25,000 apps, nearly all only registered. `top` took 204 to 254 ms in nine runs, and `usage` 35 to 105 ms in six, each with the client's start. More did not fit on the disk.
Three nodes on two cores and a tmpfs then held 40,000 each, of which 20 had run. `top` took 1,057 to 1,722 ms in 15 runs, and `usage` 39 to 81 in 60. The epochs of 40 apps were the same afterwards. One such node alone answered `top` in 340 to 483 ms.
An app with ten releases and two busy years first took 136 µs to rank, of which the book's decoding was 3: the releases took 90, and the calendar most of the rest. With a decoder for the few fields, and no calendar for rows before the window, it takes 57 µs (`BenchmarkRankingAnOldApp`).

**An awake request,** through another node than its home, went from 275 allocations in the three nodes to 278, with the request log. Reads and writes stayed at 20.0, and CPU within the noise: 432 to 456 µs before, 421 to 455 after, in four rounds of 20,000.
Three pairs of `tidelab bench awake` on a quiet machine could not settle the 3%. Pings were no slower. Requests over 32 connections came to 1,250, 1,148 and 1,243 a second against 1,328, 1,261 and 1,255. But the new code always ran first, and pgbench, which it does not touch, lost as much.

**Two wrong guesses.** Standing outside the sequence seemed enough to spare an app that only reads. But a failed append stops the whole replica, so once the reports had used the log's room in hand, a full disk ended the epoch.
A node with a full disk now makes no report (`TestReportsOfUsageEndNoEpochOnAFullDisk`). Two full disks at the other replicas have not been tried.

The first test required that a rewind and a fork leave every figure as it was. Both boot the app, and a rewind first wakes the cache to count its jobs. That is real use, and counts.

**Limits.** Memory is a line between samples, so a spike between two is missed. After a rewind, the disk's size is that from before until the next report. A clock that is years ahead folds the rows early, and loses no total.
A destroyed stack's last seal has its last report, so `State.Usage` is final from then until the replicas are deleted.
