# A move that a restart cut short kept four voters for ten minutes.

Status: fixed. Rank C.

**Found by** the core's tester, a model: `cut_move_leaves_four_voters.py`. The same state ended the `faults` part of a promise check.

**How it showed.** A node restarted while it moved a replica to its zone's other node. Minutes later that zone went down, and the app answered 503 beside two whole replicas.

**Cause.** A mover knows its move only in memory. The surplus voter could not tell a forgotten move from a slow one, so it waited 600 s for either.

**Fix.** It asks all voters, after 5 s and then every 10 s. It leaves once each has the same members and says that the move is not its own. Silence, as from an earlier release, leaves the old wait.

**Not chosen.** A shorter wait: the surplus is often the successor, and it would leave while the mover copies images to it. A note on disk: it needs a format, and room on a full disk.

**Cost.** Four small calls every 10 s of a move. Four voters remain while images are copied, and while the mover is down, until `--repair-after`.

**Test.** `TestAMoveIsLeftToItsMoverUntilThatRestarts`.
