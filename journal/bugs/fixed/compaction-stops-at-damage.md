# An image with a damaged block was never compacted, although the standby had that block.

Status: fixed. Rank C.

A lead of a tester, a model, who saw the same failure logged again and again. The image kept the room of its replaced pages.

**Cause.** A wake and a copy could fetch a block from another replica, and a compaction could not.

**Fix.** It gets the same options as a copy. It costs nothing where no block is damaged.

**Test.** `TestACompactionMendsWhatTheStandbyHas`.
