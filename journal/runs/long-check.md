# Thirty minutes of faults, checked from outside

Topic: Tests and measurements. Thirty minutes of faults under an outside checker lost nothing, and found one cause of boots. Stands: yes.

A tester, a model that had written none of the fixes, ran `847bd77` under a load script and a checker of its own.

**Set-up.** Five nodes on one machine, each in a network namespace and on an ext4 loop disk. Seven apps, from busy to mostly asleep. Each wrote to PostgreSQL, Redis, SQLite in two journal modes and a synced file,
and one had 250 MB in PostgreSQL. Other work kept the machine's load between 55 and 310, on 32 cores.

| | |
|---|---|
| Calls | 98,281 in 1,821 s, of which 62,354 were acknowledged writes |
| Not answered by an app | 592 got a 503, the slowest in 4.85 s; 32 got a 502; 4,136 went to a node that was away; 2 `psql` calls failed |
| Steps | 71: kills of one, two and all nodes, also in a sleep and in a drain; pauses, six of them aimed at a sleep; cuts; power cuts; bad sectors; full, wiped and old disks; restarts; drains |
| Verbs that succeeded beside them | 52 deploys, 35 restarts, 23 moves, 63 backups, 39 restores |
| Lost, doubled or stale | None |
| Broken | An app lost its memory at a sleep six times, all from [one cause](../bugs/fixed/takeover-loses-device.md) |

**The checker can fail.** It caught six faults that were planted in copies of the record, and five that were planted in a live cluster, such as a deleted row and a Redis that was wound back.

**Not covered.** WebSockets, HTTP/2, outbound connections, jobs, domains, tokens, quotas, slow disks, clock jumps, upgrades and `recover`. Only 10,685 calls were more than 10 s from any step, so it says little about calm times.
Its power cuts keep what had reached the device.

Shorter runs by the same tester also lost nothing: 50 power cuts under small commits, 12 catch-ups that were cut short, and seven ways to move or copy nodes.

## Again, after the fixes that followed

A developer, a model, ran the same script unchanged on `1431413`, with another seed, beside the whole test suite. Only the removal of the copy of an image's `/data` came later.

It made 104,484 calls with 67,055 acknowledged writes over 79 steps, and caught its six planted faults. Nothing was lost, doubled or stale, and no app lost its memory without cause.

**The checker reported one broken promise:** seven calls got a 502 more than 10 s after a fault began. All seven were one burst to one app, 17 s after its home's disk had been filled, when its log first needed more room.
The manual says that an awake stack then moves "as after a crash", and the checker counts from the filling. So this is not filed as a bug, though a node could see a full disk coming and move such a stack in order.
