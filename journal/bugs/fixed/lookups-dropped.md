# Name lookups past 64 at once failed.

Status: fixed. Rank C.

**Found by** a tester, a model: `links/lookups_dropped.py`. Of 200 lookups at once, up to 135 failed after 10 s.

**Cause.** One bound served for the node's descriptors and for what it would remember, and a query past it was dropped. The resolver's one retry came in a burst again.

**Fix.** 256 queries are out at once, and up to 4,096 wait their turn for 10 s. That costs a stack at most 192 more descriptors of its node.

**Test.** `TestLookupsPastThoseThatAreOutWaitTheirTurn`.
