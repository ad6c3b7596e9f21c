# A node could fail to start because another removed its cgroup as a dead node's

Status: fixed. Rank C11.

**Found by** a developer, a model, when a restart failed once in `test/ops` on a busy machine: `cpu.shares` was missing from the cgroup that the node had just made.

**Cause, by reading.** A node's cgroup was named for its pid and a count that began at 1. A starting node removes the cgroups of dead pids, which takes seconds for hundreds of them.
A new node that got such a pid meanwhile took the same name. It needs nodes that share a machine, as in tests. Someone's clean-up by hand may have been the remover that time; the race is the same.

**Fix.** The name ends in a random number.

**Cost.** A dead node's cgroup stays while another process has its pid.

**Test.** `TestANodeDoesNotTakeTheTreeOfAnEarlierOneWithItsPID`.
