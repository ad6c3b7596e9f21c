# Placement and repair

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

Rebalancing compares replica counts within a neighbourhood, so it evens out by diffusion. That suits doubling a cluster, since random IDs put new nodes between the old. Growing tenfold at once has not been measured.
It ignores how large or busy stacks are.
