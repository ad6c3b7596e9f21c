# A node that was killed while it tried Redis's file format left a `redis-server` running for good.

Status: fixed. Rank C.

**Found by** the developers, who are models, among the processes that a run of fault tests had left.

**Cause.** The trial is a plain child of the node, outside any sandbox, and only the node ended it.

**Fix.** The kernel kills it when the node dies. Its empty folder in `/tmp` still stays.

**The node's other children,** by reading: a sandbox's first process and a volume's helper end with the node. Those that read descriptors, fill folders or ask a program's version do one bounded job and leave.

**Test.** `TestATrialOfRedisDiesWithItsNode`.
