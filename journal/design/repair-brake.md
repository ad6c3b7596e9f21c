# Repair that does less harm than the failure

Topic: The cluster and its front. Wide outages are waited out, new replicas leave the tenants room, and zones are spread again at repair's pace.

**Problem.** A tester, a model, took one zone of three from `193cba1` for longer than `--repair-after`. On six nodes at 71% of their disks, repair filled the other four,
and 16 stacks of 16 refused a write, although all had their quorum. On 66 nodes with room, it left every stack with two replicas in one zone. A minute after the zone's return 5% were spread again,
and the loss of a second zone failed 45% of requests.

## The brake

| Option | |
|---|---|
| A floor on free space alone | Writes go on, but every quorum still ends in one zone, after copying a third of all data, which then goes back |
| Never put two replicas in a zone | No cure for a cluster of one or two zones, or for a zone that is really gone |
| A limit on the rate | Only postpones both harms, and slows the repair of one dead node, which is the common case |
| Wait for the operator, for ever | A forgotten outage leaves the fleet on two copies |
| **Wait a day, or for the operator** | Chosen |

Each node decides alone, from gossip. Nodes that disagree cost a few needless copies. An outage is over half of a zone, or a quarter of the rest. One node of a zone, or three of
a cluster, never count: their repair is cheap, and in a small cluster it is all the redundancy there is. After an outage eases, nobody is replaced for one more `--repair-after`.
Without that, the moment when half of a zone had booted would set repair loose on the other half.

**What the wait costs.** With a zone away, a second failure stops the stacks that it touches until one of the two returns. It loses nothing unless the zone is gone for good,
since both survivors hold every write of the outage. Shards of the directory are exempt: there are 64 small ones, and every app needs them.

## The floor

A volume is full once its disk has less free than the volume holds, up to 8 GiB. Copies used to go on until 48 MiB were left. A learner's copy now stops at the largest volume's
threshold plus a tenth of the disk, up to 16 GiB. A voter that catches up keeps the old floor, because a quorum may be waiting for it. So does the diff of a copy that was kept.

- A node at the floor says so on its probes, and is not chosen. Refusing the copy would not be enough: a release's files are sent before it.
- A replica that did not fit is remembered by its size, so that later tries end at once instead of writing the same gigabytes again.
- Images are repaired too: a home whose standby is down sends a whole copy to the third replica. It no longer does so to a node at the floor, unless it is leaving.

## Spreading again

Moves that part two replicas shared a pace with those that even out load: one every 3 s on each node, and only of sleeping stacks. They now run as many at once as repair.
Either of the two may leave unless it runs the stack. One with no images goes first, and a lot breaks the tie, so the two seldom start together; if they do, the log takes one change at a time.

A node that had to be replaced from a worse domain stays in the group as a learner, for a week. On its return it is a member that is behind, and gets a diff as any other would.
Raft can demote a voter in the same joint change, but the log's format has no place for that half-way state, so it is added back in a second step.
Keeping every replaced node as a learner was rejected: for a node that never returns, each of its 400 groups would ask after it every 20 s, and nothing needs it back.

## Measured

One run at `5d87f81`: 66 real nodes in three zones on one busy machine (a load of 70 to 140 on 32 cores), each in its own network namespace, with `--repair-after=30s`. It had 8,800 registered apps and 60 small
stacks, a fifth of them always awake, under 15 writes a second. Each disk was memory, of about 700 MB, and was brought to 70% with a file of ballast; a node's own data was 215 MB at the median. Zones were killed, and their packets dropped.

| | Requests failed | Inserts of 0.5 MB refused | Disks, median and fullest | Copies by repair |
|---|---|---|---|---|
| A zone away for 150 s | 0 of 2,306 | 0 of 60 | 74%, 86% | 0 |
| The next five minutes | 0 of 4,614 | | 72%, 86% | 1,000 |
| Another zone away for 150 s | 0 of 2,309 | 0 of 60 | 74%, 89% | 0 |

None of 10,926 acknowledged writes was lost or doubled. The zeros are the brake's doing: the floor turned at most one copy away. The 1,000 copies show the spreading alone. They are apps that were registered during the first
outage, and so had two replicas in a zone; all were spread at the first look, 16 s after the return. Evening out load made another 696 moves. The six-node case now refuses no write in the outage.
After it, 9 inserts of 16 were still refused, with one disk at 95%, as in the tester's control with no repair: placement is uneven.

## Wrong guesses

- The first test of the returning copy passed without the change. In a small cluster the move back began before the returning node had looked at its groups. It now holds the move, as a long queue would.
- The first test of the floor passed without the guard on the copy, since many small replicas let the probes' flag stop repair first. It now has one replica that is larger than the room.

## Two smaller rules

- If a lost node's replacement shares a zone or machine with another replica, the lost node takes its place back if it returns within a week.
- A lost voter stays in its groups until there is a node to take its place.
