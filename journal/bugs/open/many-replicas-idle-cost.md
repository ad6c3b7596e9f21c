# A node with 40,000 replicas is not idle while it sweeps.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, while measuring [even placement](../../design/even-placement.md).

**How it shows.** Three nodes with 40,000 replicas each took 6.3% of a core from 35 to 135 s after the last deploy, as much as `193cba1`. At `7103f8ea`, once each on an overloaded machine:

| When | % of a core |
|---|---|
| From 90 to 150 s after the last deploy, which was ten minutes after the start | 42 |
| 45 s after a restart | 68 |
| Four minutes after it | 9.5, with 620 messages a second |
| Five minutes after it, over 10 s | 0.2, 1.3 and 3.1 |

**Cause.** A sweep reads every replica with no pause, and was a quarter of the second row's profile. Its gap grows with the replicas, but is fixed when the last one ends, which probably explains the first row.
After a restart the groups are also compared, 160 a second. A node with under 16 GiB to spare lists every replica's volumes twice a minute, for 1.1%.

**Fixed.** After a wiped node was refilled, each group asked after it every five minutes for a day: 14%. They now share one question.

**Not paced.** A pause for each replica would save no work. It would also put minutes between reading what a stack needs and deleting the releases that none needs, in which a fork may come to need one.

**Test.** `TestGroupsShareOneQuestionAfterANodeThatHasLeft`, in which 50 groups sent 4,800 messages an hour, and now under 200.
`cluster/sweep_has_no_pause.py` in `test/known` is expected to fail: a sweep read the logs of all its 1,000 replicas within one second. It leaves out the processor time, and the work after a restart.
