# A machine that is resumed from a snapshot of its disk and its memory can lose acknowledged writes, unless its clock gives it away.

Status: open. Rank A.

Found by the developers, who are models, by reading.

**How it shows.** While the replica that knows better is down, that node and the third go on from old data. The lost writes are [kept and reported](../../design/forked-histories.md) when it returns, within that entry's limits: 256 elections, and a raw tail for a single commit.

**Cause.** The [marks](../../design/old-disks.md) that give an old disk away go back with the memory.

**Fix.** So does the machine's time since boot, unless the hypervisor advances it. Each connection now begins with that time, and a node keeps beside its marks how far each peer leads it.
If a lead has grown by over 30 s and a thousandth of the time since, no log hears from that peer. If the other leads bear it out, the node deletes its marks and exits. Its next start is as after a reboot. A paused process and a step of the wall clock change no lead.

| Other ways | Why not |
|---|---|
| Compare on probes | A commit can come first |
| A gap in the node's own ticks | A resumed machine sees none, and a paused process does |
| Doubt the logs, and go on running | A leader would keep a term in which it has forgotten entries |
| The hypervisor's generation counter | It could not be tried without one |

**Cost.** A machine that its hypervisor only froze for 30 s restarts its node, and waits for a stack's other two. A machine whose time since boot leaps ahead does that to a peer that [has no third to ask](../fixed/false-standstill.md).

**Still open.** Nothing shows if the hypervisor advances the clock, the snapshot is under 30 s old, the third node was resumed too, or it shares the machine or runs `62b2aab3`. To itself and to the third node, the machine is then one that was paused while the second died,
and refusing it would mean that no stack outlives the loss of one node. The tests stand in for the clock, and one run of three real nodes set it back by a time namespace. No real snapshot was resumed.

**Why no fix is possible.** To itself and the lagging third, the machine is one that was paused while the second died. Telling them apart takes quorums that share two nodes: three of four replicas for each commit. No more rules on clocks will be added.

**Tests.** `TestAMachineThatStoodStillWaitsAsAfterAReboot`, `TestOnlyALeadThatLeapsStopsTheNode` and `TestTheReplicaThatKnowsBetterIsKeptAndReplaced`, which has this very rollback. `TestASnapshotWithTheMemoryLosesNoWrite` is expected to fail.
