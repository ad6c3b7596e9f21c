# The memory limit killed one process in silence, and a later exit got the blame.

Status: fixed. Rank B.

Found at `193cba1` by a tester, a model.

**How it showed.** A server's child passed the limit and died alone. Neither the log nor `status` said so. A later `exit(3)` was reported as a kill for memory.

**Cause.** The kernel kills the largest process, while the manual says that the part is killed. The cgroup's count of kills stays.

**Fix.** The whole sandbox ends, so the count always explains the end. Version 2 of cgroups does that with `memory.oom.group`. Version 1 has no such setting:
the node listens for the cgroup's notice of a shortage, and kills the rest once the count has risen. The notice comes before the kill, and may lead to none, so it is not enough by itself.

**Considered.** Logging the kill and letting the rest run would spare a server whose child was greedy. But an app that has lost a process that it does not watch is broken with nothing to restart it, and the manual promises a boot.

**Tests.** `TestAChildThatPassesTheMemoryLimitEndsTheApp`, run under version 1. For version 2, `TestVersion2KillsACellWhole` checks only the setting.
