# Placement and repair

Topic: The cluster and its front. A random node places a stack among its neighbours. Stands: but for the choice among them, and rebalancing.

**Problem.** Place and keep three replicas for each of 400,000 stacks with no coordinator, and no node that knows the fleet's load.

- **A random node picks among its own neighbours.** Picking at the node that takes the deploy would pile a whole batch onto nine nodes. Picking from the whole list would need everyone's load, and
  would make every node talk to every other. With 40,000 apps on 300 nodes an idle node keeps the same 14 connections as with none.
- **Each step is conditional on the voters it was planned for**, and is made by whichever replica leads. So repair needs no lock and never deposes an awake stack, and two nodes with different ideas of who is
  dead can only waste a copy.
- **Survivors take turns**, 10 s apart, in an order that depends on the group. One steward alone would stall when it is the replica that missed the group's creation.
- **A voluntary move adds, hands over, then removes.** One joint change is cheaper, but a sleeping stack's images must reach a node that already votes before the old one lets go.
- **The directory is repaired first.** A user who sees a stack back at three replicas may take down the next node, and cannot see the shards.

## What the first runs changed

| Seen | Cause | Change |
|---|---|---|
| Each node repaired 4 stacks a second at best, however small | Looking for the leader waited 1 s for the dead voter | Voters that are down are not asked |
| Registering 40,000 apps caused 783 moves to even out load | A fixed 20% margin is only two standard deviations at 100 replicas | The margin is at least three; the next run made 5 moves |
| Load average 1,400 while repairing on one machine | Every node ran 4 copies at once on the same disk | A machine's nodes share the budget |

Rebalancing compared replica counts within a neighbourhood. With zones that was far from even, and [even placement](even-placement.md) has replaced it.

## Can placement save more quorums?

The large runs lost the quorum of 0.2 to 0.7% of the stacks when 5% of the machines died, and copysets looked like the cure. They are not. If failures are independent, a stack on three machines
loses two with probability 3p² − 2p³, whichever three they are. A throwaway model agreed: 3,000 nodes on 1,000 machines, 60,000 stacks, 300 draws (20,000 for two machines).

| Placement | 50 random machines die: stacks lost | Draws that lose any | 2 die: draws that lose any | 50 die in one of three zones |
|---|---|---|---|---|
| Any three machines | 0.71% | 100% | 30% | 0.72% |
| Ring neighbours, no zones given | 0.72% | 100% | 4.7% | 0.72% |
| **Ring neighbours, with zones** | 0.72% | 100% | 3.1% | 0 |
| Disjoint copysets across zones | 0.69% | 92% | 0.2% | 0 |
| Five replicas | 0.11% | 100% | 0 | 0.11% |

Copysets make a small accident rarer and, by as much, larger; the ring already has part of that gain. They would also put all of a dead machine's repair on two others, and need
agreement on the sets. Five replicas would cost every commit and two thirds more disk. So placement stays. What helps is `--zone`, a short time at two copies, and [recovery](recovery.md).

Repair used to take groups in random order. It now ranks them by spare votes, shared failure domains and length of log. In a fleet where 96% of the apps never started, the last matters most.

## Machines that differ

On 827 machines with two kernels, wakes in a fault-free storm were cold: a busy home had offered them to a standby that could not run their images. Nothing knew that before the restore failed, with the images spent.

| Option | Verdict |
|---|---|
| The standby reads the image's header when it is asked | A disk read on the wake path, and the copy has been wasted by then |
| Compare the two nodes' platforms | Wrong once either has been upgraded. The images then belong to neither, or only to the standby |
| Nodes gossip their platform, and the seal names the images' | Chosen. "Has the images" now means "and can run them", so offers, takeovers, moves and a home that came back changed all follow from one test |
| Choose all three replicas of one platform | A fleet in mid-upgrade would fill its rarer machines. One partner is enough for a standby |
| Rank the platform above the zone | A zone's loss would then cost a quorum, to save a cache |

A rare platform may have no second machine among a node's eight neighbours, so the search for other zones, 32 nodes each way, also looks for it.
