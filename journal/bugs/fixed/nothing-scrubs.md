# Damage to blocks that no program reads could add up unseen, until no replica had a good copy.

Status: fixed. Rank A10, known 6.

**Found by** a developer, a model, by reading. The manual carried it as a caveat.

**Cause.** A block was checked only when it was read or copied, and followers and sleeping stacks read nothing.

**Fix.** Each node reads each of its replicas in full once a week, through the code that streams a copy, so damage is healed or reported in the usual way. The stack is not woken.
A replica's hour follows from its name, its node and the calendar. A timer from the node's start would never reach the last stacks on a node that restarts often.
A node that is down in that hour, or started less than an hour before, leaves the replica for the next week.

**Cost.** One read of every volume a week, at background priority.

**Tests.** `TestAScrubMendsWhatNoProgramReads`, `TestEachReplicaIsScrubbedOnceAWeek`. No test waits for the loop on a real node.
