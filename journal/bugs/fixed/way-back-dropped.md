# A rewind's way back was dropped for the app's own room, with no warning

Status: fixed. Rank A.

**Found by** a tester of points, a model.

**How it showed.** With `--disk 128M`, 80 MiB were scattered over a sparse file. A rewind printed how to undo it, and that point was gone at the next sleep.

**Cause.** The preview guessed the point's size from the quota's count. The history counts the trees' pages too, which doubled it.

**Fix.** Nothing is guessed: [no lack of room drops a rewind's points](../../design/who-gives-way.md). A further rewind is refused while the other ways back exceed the room.

**Cost.** A history can take its room twice, and the abandoned data on top.

**Test.** `TestOnlyTheAppsOwnRoomDropsAMarkAndNoneDropsAWayBack`.
