# A history that makes its own disk short loses more points than it must.

Status: open. Rank C.

**Seen** in [a run on a small disk](../../runs/breaking-points.md#a-small-disk). `HistoryRoom` falls from the app's disk limit to 64 MiB as soon as a replica is short,
so marks that are seconds old go where dropping the oldest would have ended the shortage. No write fails, the manual gives the limit, and `history` reports the loss.

In [the last check](../../runs/last-check.md), other data filled one replica's disk for 14 s, and the app lost all its marks, though the other two had room.

**To fix it,** shrink the room by the shortfall. By reading, three things stand in the way:

- Other replicas report their disks late. A check every 2 s would take the same shortfall off again and again, so a cut must wait for a report that follows the last one.
- A cramped node says only that it is, not by how much.
- A rewind's preview relies on the room to say whether its undo will stay.

**Test.** `backups/short_disk_drops_marks.py` in `test/known`, expected to fail.
