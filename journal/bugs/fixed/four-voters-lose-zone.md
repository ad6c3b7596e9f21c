# A move that gave way left an app's quorum to one zone

Status: fixed. Rank C. It was never released.

**Found by** the core's tester, a model: `core3/four_voters_lose_zone.py`. It came with [the fix](../fixed/rebalance-ends-commands.md) that lets a move wait for a stack that wakes.

**How it showed.** Three zones had a node each, and a fourth node joined the first. An app woke while its replica was being copied there. That zone then went down, and the app answered 503 beside two whole replicas.

**Cause.** The successor votes before the hand-over, so a move that waits keeps four voters, whose quorum is three. The earlier fix counted ten minutes of that as a harmless cost. With three zones, two of the four always share one.

**Fix.** If the voters do not all share alike, another replica goes as soon as the stack is found in use. `surplus` picks the one that overlaps most.

**Cost.** In a cluster of three zones, a wake during a copy now wastes that copy. Four voters remain for as long as the images take to copy, as at `5369cf9`.

**Test.** `TestAMoveThatGivesWayLeavesNoFourVotersOfWhichTwoShareAMachine`. The long test of the ten minutes had this very layout, and now has four separate machines.
