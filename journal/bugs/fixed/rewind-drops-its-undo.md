# A rewind to a release with a smaller disk limit dropped the point that undoes it

Status: fixed. Rank A.

**Found by** a tester, a model, in [a reading of points](../../runs/breaking-points.md). No release had it.

**How it showed.** An app was marked at `--disk 128M`, raised to 1 GiB, given a file of 130 MiB, and rewound to the mark. The verb named the point that would undo that.
After one sleep the point was gone, and the file with it.

**Cause.** A rewind brings back the old limits, and the history's room was the current `--disk`. The warning that a rewind may be final goes by the room before it. A `rollback` shrank the room too.

**Fix.** The room is the largest limit since the oldest point. Keeping the current limit through a rewind would have left `rollback` open. The price is that a lowered limit shrinks the history only once the older points have gone.

**Test.** `TestHistory/grown`, which failed on real nodes before the fix.
