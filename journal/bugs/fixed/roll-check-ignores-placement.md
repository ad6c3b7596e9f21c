# `tidelab chaos` ends a run if `roll` restarts a node while another is away, even if the two share no stack.

Status: fixed. Rank C.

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

**Fix.** The check reads the named node's logs itself, and fails only if the absent node votes in one of them. So a run ends only for a fault of `roll`, and names the group.

By the code that run had none. Each voter of each group on the node is asked anew in every checkup, shards included, and a paused node gives no answer. The second roll began after the pause. The run's folders are gone, so that cannot be confirmed.

**Test.** `TestARollMayRestartOnlyANodeThatSharesNoGroupWithTheAbsentOne`.
