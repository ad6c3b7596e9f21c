# Even placement

Topic: The cluster and its front. Each zone is an evenly spaced ring, new replicas go to the lightest mate, and load is evened out by replicas, bytes and wakes until it rests.

**Problem.** A tester, a model, registered 40,000 apps on 250 nodes of `193cba1`. The fullest held 1,993 replicas against a mean of 480, and the fleet went on moving 150 to 460 a minute without mending that.
After 30 nodes were doubled, some new ones stayed empty. IDs are random, so a stretch of the ring often has one node of some zone, which then gets a replica of every app placed there, and has no neighbour of its zone to shed to.

## Placing

A throwaway model: equal nodes in three zones, with loads that are a few replicas out of date. It gives the least and the most replicas on a node over the mean, before any move.
"Warm" is the share of stacks whose home keeps a connection to another of their replicas, at 3,000 nodes.

| Candidates | Choice | 250 nodes, 40,000 apps | 3,000 and 400,000 | Warm |
|---|---|---|---|---|
| Four neighbours each way, as before | Random | 0.53 to 3.78 | 0.38 to 5.20 | 91% |
| The same | Lightest | 0.70 to 3.28 | 0.59 to 4.75 | 88% |
| The same, of two random nodes | Lightest | 0.51 to 1.24 | 0.29 to 1.35 | 88% |
| Also the nearest ID of each zone, each way | Random | 0.51 to 2.96 | 0.40 to 3.73 | 88% |
| The same | Lightest | 0.72 to 2.33 | 0.61 to 2.76 | 86% |
| The nearest two | Lightest | 0.76 to 1.20 | 0.63 to 1.78 | 81% |
| The same, of two random nodes | Lightest | 0.58 to 1.12 | 0.41 to 1.27 | 82% |
| **By rank in each zone, two each way** | Lightest | 0.96 to 1.03 | 0.97 to 1.05 | 92% |

The first guess was a ring for each zone by ID, with a second anchor. It only just passes, leaves some nodes at 0.4, costs each deploy another connection, and does nothing for `deploy --node`.
The gaps between IDs are the cause, and rank removes them: every node is the mate of exactly as many others. No call between nodes changed, so old and new nodes serve each other's picks.

What was built has one mate each way in three or more zones, as the neighbours by ID stay on as a second choice. They also stay the witnesses of a disk's counter: new witnesses would know nothing of it during an upgrade.

**What rank costs.** Mates are more connections, probed every 12 s. And a join turns the rings a little, so mates drift apart as the fleet changes, where neighbours by ID would stay. After a doubling
the model has 8% of old stacks warm, against 37% by ID. A cold connection is opened while the parts are rebuilt. Its cost in a wake was not measured.

## Evening out

A node sheds to one that it probes if that is lighter by a tolerance. The model again, after a doubling from 3,000 nodes, at rest:

| Candidates | Far nodes | Tolerance | Least to most | Moves for each replica |
|---|---|---|---|---|
| Neighbours | Three of any zone | 15% | 0.00 to 2.63 | 0.67 |
| A ring by ID | None | 15% | 0.24 to 2.38 | 0.58 |
| A ring by ID | Three of any zone | 15% | 0.51 to 1.95 | 0.64 |
| A ring by ID | Three of its zone | 20% | 0.57 to 1.53 | 0.58 |
| The same | | 15% | 0.63 to 1.39 | 0.62 |
| The same | | 10% | 0.69 to 1.23 | 0.65 |
| A ring by rank | Three of its zone | 15% | 0.68 to 1.30 | 0.57 |

Half of all replicas must move in any case. Without far nodes each step along the ring may keep its tolerance, and the steps add up. So gossip's three shortcuts now stay within the zone, and the tolerance is 10%.
The bound of 1.3 is thus a property of a random graph, and not a proof. A fleet-wide mean by gossip would give one, at the price of another protocol.

- **Three measures, one rule.** A move must narrow a measure that is past the tolerance, and lower the sum of the squares of all three. One number that added them up could hide a full disk behind few wakes.
  Separate rules could undo each other's moves for ever.
- **Wakes are counted as the stacks that would wake on a node.** A storm wakes each once, and this count moves with the replica, so it can rest. A measured rate would be lost in a move and at a restart, and each
  newcomer would look idle. It does not tell a daily app from one that sleeps for a year. A home that is really busy gives way to its standby, which moves the count too.
- **One move at a time, with no pause**, behind all repair and behind wakes. The old 3 s between moves would take 12 minutes for a doubling of empty apps, on any hardware. After each move the node asks its target's load anew.
- The taker [has the last word](evening-in-flight.md), and images move only for a wide difference.
- Load must be uneven for 30 s first, and a difference of under 12 replicas or 1 GiB moves nothing. So a small cluster can be further apart than 1.3.
- A node that has not weighed its replicas yet, or is of an earlier release, neither gives nor gets any.

## Many replicas on one node

| Was | Is |
|---|---|
| Each probe and each placement listed and sorted all replicas | A counter, and sums that follow each change |
| Repair scanned all replicas to start six jobs, then paused ten times as long | A scan fills a queue. Each job that ends starts the next, which is planned afresh |
| A scan searched for a better node for every healthy replica | Only where one could be better |
| After a restart, the list of groups to compare was sorted every 50 ms | A heap |
| Every replica's state was read each minute, and its log every ten | Beyond 2,000 replicas those gaps grow in proportion. At 40,000 an update of a library is noticed in 20 minutes, and a damaged log of a sleeping stack in 200 |

## Measured

Real nodes in three zones, on one busy 32-core machine, with their data in memory. Each row is one run, of a build from before the fixes under "Wrong guesses" to reversals, the 30 s and the shards. The last row had the first of those.

| Run | Least, mean, most | Moves |
|---|---|---|
| 250 nodes on 8 cores, 40,000 registered apps, in 207 s with no deploy repeated | 428, 480, 504 replicas | 376 until then and in the next 100 s |
| Doubled to 500 on the same cores, after 26 minutes | 193, 240, 281 | 68,366, or 0.57 for each replica |
| 15 nodes and 1,500 apps, doubled, after 100 s | 117, 150, 177 | 2,497 |
| 12 nodes of `193cba1` with 40 started stacks among 732 apps, upgraded one by one under deploys and wakes | From 301, 532, 920 MB to 476, 519, 574 | 112, and then none for four minutes |

The large doubling was bound by its eight cores: 40 to 75 moves a second, and some listings failed as too slow. It passed under 1.3 times the mean after 25 minutes. **It was stopped before it had quite come to rest:**
its last minutes had 3,539, 475 and 313 moves, and its last 20 s had 19. The upgrade's last 40 wakes had four refusals, while the machine's load was 1,200 and nodes were missing probes.

Three nodes on four cores, beside the tester's figures for `193cba1`:

| | 2,000 replicas | 40,000 | Before, at 37,119 |
|---|---|---|---|
| Refilling a wiped node, a second | 52, with its start | 102 | 2 |
| A survivor's CPU for each | 7.9 ms | 9.6 ms | |
| CPU for a deploy, on all nodes | 9 ms | 13 ms | 21 ms at 16,000 |
| Idle, % of a core | | **6.3**, from 35 to 135 s after the last deploy | 6.3 |

**So the idle cost at 40,000 is not shown to hold.** That sample may have had the tail of the deploys in it, and was not profiled. A profile after the refill had none of the costs that were removed, and two others:

- Each group asks after a node that has left it every five minutes, for a day. That was 14% of a core, half of it handshakes with the successor at that address. One question for each node, and not each group, would do.
- A node with under 16 GiB to spare lists every replica's volumes twice a minute, to find the largest: 1.1% of a core. The weights could say which to look at.

## Wrong guesses

- The model's test stopped at twice the mean. Its disks were over-full, and a node with no free space rightly takes no part.
- The first rule let a move reverse a difference, so long as it became smaller. The model came to rest, and so did empty apps. With real stacks, each about as large as the slack, a few went back and forth every half minute:
  the giver still counted a replica that had left, and images make a replica heavier on one node than on another. A move may no longer reverse the difference, and the next waits until the last one's files are gone.
- The 30 s began anew with each piece of news of any node, which only the 500 starved nodes showed: some paused for a minute at a time. A real fleet of thousands might never have begun.
- Each job looked at all 64 shards, which was a sixth of a refill's work.
- Slack in bytes was first added to each node's own level. Small disks then looked full while they were empty, and got too few replicas.
- The first run on 250 nodes collapsed at 8,200 apps: probes and deploys timed out, and the machine's load passed 2,000. It had one ordinary share of the scheduler, beside other clusters whose nodes each take 32. With eight cores of its own the next had no trouble.
  Hundreds of nodes that are starved together declare each other down. The brake held repair back.

## The rule in detail

Each zone's nodes also form a ring, evenly spaced. A node's **mates** are those beside it there and across from it in other zones. A new stack's three replicas come from the mates and neighbours of a random node,
or of the one that `deploy --node` names. Separate machines come first, then separate zones, then one that can run the home's images, then the least **load**. That is replicas and bytes for a node's share of its disk, and
stacks that would wake on it for its share of the cores.

Repair takes first the groups that can spare the fewest votes, then those whose survivors share a machine or zone, then those with the longest log.

| Cause | Who acts | Pace |
|---|---|---|
| A voter has been down for `--repair-after`, or is retired | A surviving replica, shards first | Several at once |
| `tidewell drain NODE` | The node itself. It hands each stack and its images to the new replica, then drops its own. | The same |
| Two replicas share a machine or zone, and a neighbour offers better | One of the two that is not running the stack, first one without its images | The same |
| A node that it probes has had a tenth less load for 30 s, and at least 12 replicas, 12 wakes, or 1 GiB (1% of a small disk) less | The fuller node | One sleeping stack at a time |

- Only a drain puts a stack to sleep or ends its commands. If a stack wakes on the node that it was to leave for another cause, the move waits for its next sleep.
  After ten minutes another replica is dropped instead, or at once if two of the four share a zone or a machine that the rest do not.

## When replicas move, in detail

| State | Cause | If it returns | Stays in the table |
|---|---|---|---|
| down | Three missed probes, 3 s apart | It is up again | Until it returns or is retired |
| retired | A new node has its address, it was drained and stopped, or `drain` named it while down | It is a member again | 7 days, hidden from `nodes` |
| removed | `tidewell remove` | It sets its data aside, and joins as a new node | Its ID, for ever |

A node that was itself away for over 7 days can bring a retired one back as down. Drain that again.

A stack with no second replica that can run its home's images has no standby, and boots if that home is lost. So keep each platform in at least two zones.
Nodes that cannot run the others' images take one replica of a stack, the one that has none, and their share of new stacks.

A replica is replaced when its node has been down for `--repair-after` (5 minutes), is retired, is drained or is [short of disk](../../docs/cluster.md#short-disks). Replicas also [move](../design/even-placement.md#the-rule-in-detail) out of a shared machine or zone, and to nodes with a tenth less load.
No stack is woken for this. A new replica gets its data and its releases' files before it votes. Copies yield to commits, and to wakes at both ends, for which one may [wait 40 s](../design/repair-turns.md) at each. A drain hands the images over too.

- **A wide outage is waited out, for a day.** That is over half of a zone (two nodes at least), or a quarter of the other nodes (four at least). Stacks run on two replicas meanwhile, and
  the nodes catch up by a diff when they return. `drain` or `remove` those that will not, and they are replaced at once. The directory's shards never wait.
- **A new replica leaves room for the tenants:** a tenth of the disk, up to 16 GiB, and as much again as the largest volume there holds, up to 8 GiB. A node with less is passed over.
  In its first day, a node that follows a retired one may fill until it has three quarters of its neighbours' median room. So a new disk of the same size is refilled.
- A stack moves only while its name's shard has a quorum, since the directory names a new replica before that votes.
- Only a drain or a short home puts a stack to sleep or ends its commands. Other moves wait for its next sleep, or drop another replica instead. One that a restart cuts short loses its fourth replica some seconds after the node is back.
- A drain needs three other nodes that are up. It survives a restart. Stop the node when `drain` succeeds, and it leaves the list.
  Of drains that start together, those that would leave fewer than three nodes fail and are undone.
- Draining a node that is down retires it, and waits until its replicas are replaced. That fails if a replica has no quorum to be copied from or no node to go to: keep the disk, and run it again later.
- Verbs take a node's ID in place of its name, and need it if two nodes have one name.
- A node whose disk is full can still start, be drained and answer `recover`. One whose disk is read-only or fails its writes for a minute stops, if three others are up and can write.
