# A node that had no room for a moving replica went on fetching it for ten minutes.

Status: fixed. Rank C.

**Found by** a model, in the logs of [a run on 48 machines](../../runs/fleet-share-of-67b46f6b.md), which had 43 copies that were "tried again" beside 3,951 moves.

**How it showed.** 42 of them belong to two moves that evened out load. Each taker had accepted the offer, and then found that the rest of its disk was kept for its stacks. The mover gave up within seconds, but the taker stayed a learner for ten minutes. For that long the app's load could not be evened out.

**Cause.** Any voter leaves a learner to its mover for so long, and the mover did too.

**Fix.** The mover drops a learner that it has passed over at once.

**The 43rd** was no fault. A node that had left an app's group 2 s before was offered a copy, presumably by a leader that had not yet ended the change. The answer to its request was that it is not a member, and it did not ask again.

**Test.** `TestALearnerThatRefusedItsMoveIsDroppedAtOnce`.
