# Who gives way as a disk fills

Topic: Data and ownership. A short disk costs automatic points and then writes, but never a mark.

**Problem.** Each writer had its own rule for the disk, some had none, and the first thing to go was the history, which cannot be made again.
Testers lost [marks](../bugs/fixed/short-disk-drops-young-marks.md) and [ways back](../bugs/fixed/way-back-dropped.md), and [filled disks](../bugs/fixed/shared-blocks-fill-disks.md).

**Decision.** `store/room` holds the thresholds, in order, and all go by each replica's reported free bytes. Points have three ranks:

| Rank | Dropped early by |
|---|---|
| Automatic | A tight or short disk, and the app's own bounds |
| Marks, `before restore` | The app's own bounds, after the automatic ones |
| `before rewind`, `after rewind` | Only the bounds on number |

So the history no longer frees a disk for certain, and something else must stop it from filling: overwriting a shared block is charged, and at last refused.

| Not built | Why |
|---|---|
| Reserve every shared block when a fork or mark is made, as first planned | Eight forks of 130 MiB would not fit on 1,100 MiB, though most never write. A mark would need as much free as the app holds. Only a fork's database, which rewrites pages unasked, must fit at that time |
| Shrink the room by the shortfall | Reports come late, so the same shortfall is taken again and again. It would still drop marks |
| Count the way back before a rewind, and refuse if it is over the room | It grows afterwards, as the present moves away from it. And an app near its limit could never rewind |
| Let `after rewind` go as automatic | A search by time would then find the abandoned point |
| Refuse marks before any automatic point goes | A disk is tight long before it is in danger, and a mark is worth more than they are |
| Move replicas off a short disk | [Built later](one-short-disk.md), with the rule that one disk does not decide for three |

**What is left.** Room is checked, not reserved: writers that begin together can overshoot by what they write between two reports of a disk.
