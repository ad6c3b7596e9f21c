# A node that a busy stack had left kept up to four times its image on disk.

Status: fixed. Rank C.

**Found by** a tester, a model, at `1d7092e5`, before any release had it.

**How it showed.** An app that rewrites much of its memory was moved, or its node was stopped. The former home then held 410 to 520 MB for an image of 140 to 170 MB.
It did so until it was next sent an image of that stack, which for one that stays awake is never.

**Cause.** A save on a draft names the layers of every round and tidies none, since requests are held. And no compaction follows once the stack has left, as it has after a large last copy or a stop.

**Fix.** Such an image gets an empty file as a mark, which outlasts a restart. The node's sweep compacts what has been marked for 5 minutes, unless the folder is in use.
To compact straight after the move would miss a node that stops, and would take the disk from the other stacks that are leaving.

**Test.** `TestAFormerHomeGivesBackTheRoomOfItsDrafts`.
