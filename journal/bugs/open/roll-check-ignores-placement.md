# `tidelab chaos` ends a run if `roll` restarts a node while another is away, even if the two share no stack.

Status: open. Rank C.

**Found by** a tester, a model, in [the check of `fc8ec4ca`](../../runs/promises-at-fc8ec4ca.md). It showed once, with seed 14890, and ended the mixed faults after 19 of their 30 minutes.

**How it showed.** "new-key n1: the roll has restarted n0 while n1 was away", on six nodes in three zones:

| Time | Step |
|---|---|
| 12:01:12 | The load begins a drain of n0. Its last move of a stack is at 12:01:32. The call is cut at 12:01:49, and the drain goes on |
| 12:01:53 | The second roll restarts n0, and is killed before it has noted that. The record has all 13 stacks as spared by this restart |
| 12:02:05 | n1 is paused, and the roll is started again. It names n0 once more, which ends the run before n0 is touched |

**Likely cause.** The manual promises a wait "until every app could do without those nodes", so `Cluster.Obstacles` asks only about the groups that the node holds. An empty node has none.
The check in `internal/lab/chaos/local/rolls.go` forbids any turn while any node is away. That is the same only while every two nodes share a group.

**Not known.** The record does not say where the directory's shards, the site and the rewound app were. If one had replicas on both nodes, the fault is `roll`'s.

**A fix** would compare the two nodes' groups, and fail only if they share one. Until then, a run with drains and `roll` or `new-key` can end early.
