# Membership: ring gossip instead of memberlist

Topic: The cluster and its front. Gossip on a ring, instead of memberlist. Stands: yes.

**Problem.** 3,000 nodes start together from three seeds, and each must end up with the whole list while its connections and idle CPU stay flat.

The first plan named `hashicorp/memberlist`. On paper it looked poor for a mass start: every node retransmits each join about
4·log₁₀(N) times through three 1,400-byte packets every 200 ms, so joins queue for minutes, and full exchanges come only every few minutes at that size.
It also keeps nothing across a restart, needs UDP beside TCP, and probes random nodes, while placement and the rollback check want fixed neighbours anyway.

So the alternative was built: a table in which the highest version wins, flooded over a node's two ring neighbours and three shortcuts, on the
peer connections that exist anyway. Probes carry a digest of the table, and a mismatch makes the two compare entry hashes.

Both were run as 1,000 processes on one shared 32-core machine, with three seeds, memberlist on its LAN defaults with encryption
(`gossipbench`, in commit "Compare ring gossip with memberlist", 2fc2dc3). One run each, at low priority on a busy machine.

| | Ring gossip | memberlist |
|---|---|---|
| Last start until all lists are full | 3.6 s | 40.3 s |
| CPU for that, each node | 0.19 s | 0.61 s |
| Idle CPU, each node | 0.42% | 0.29% |
| 5% killed, until all agree | 3.2 s | 20.4 s |

Ring gossip ships. The paper estimate of minutes was too gloomy at this size, and the guess that fixed neighbours would idle more cheaply
was wrong: a probe over TLS and TCP wakes each end more than once, and both ends were probing each other. Letting one probe serve both ends, and
probing shortcuts a quarter as often, cut a 30-node cluster from 7.6 to 4.7 messages a second for each node.

The kill figure flatters the ring: a killed process refuses connections at once, while a dead machine costs three probe timeouts.

**Details that mattered**

- A node that is cut off sees its neighbours fail, takes the next ones on the ring, sees those fail, and would declare the whole cluster down when the
  partition heals. It now declares nobody down unless it reaches a third of its neighbours.
- Load changes too often to gossip: registering 400,000 apps would flood tens of thousands of updates. It rides on probes, so only neighbours know
  it, and placement asks a random node to choose among its own.
- Seeds hand a newcomer two random members to fetch the table from, so they do not send 3,000 copies of it.

**The seeds collapsed at 3,078 nodes.** With three one-core seeds, and every newcomer giving up after 4 s and coming back within 2, each seed had over 3,000
connections waiting and finished none in time. The seeds could not even reach each other to found the cluster. Loopback had hidden this, as a handshake there is
ten times cheaper. Now a timeout triples a newcomer's patience, so work done for it is not thrown away, and it stays away up to six times as long as its last round took.

That got 3,078 nodes in after 165 s. It was not enough for 3,308 nodes on 827 machines: two one-core seeds were too swamped to agree on founding within 100 s. With one
four-core seed that founded 12 s earlier, the same nodes were all in within 25 s.

**So seeds now go first.** A seed took up to 1,024 handshakes at once, and the other seeds waited among them. The hello rides in the first TLS message, so a node can tell a stranger from a member
or a seed before any cryptography, and it now serves 16 strangers at a time. Filtering by the seeds' addresses was the other idea; it fails behind NAT and where nodes share a machine.

To get the collapse on one machine, three real seeds were given about 4% of a core each (nice 14 beside a busy loop), against 3,300 joining member lists in three other processes. With no crowd they found in 2.8 s.

| | Seconds until founded |
|---|---|
| Before (`8e5cc0a`) | 46, 50, 57 |
| Turning strangers away (`5fc878b`) | 17, 36 |
| And they skip the other seeds, and stay away up to 2, 8, then 20 s (`0927073`) | 9, 11, 28 |

The first step alone did less than expected: a refusal still costs an accept and a parse, and a quick refusal brought the newcomer back sooner. This has not run on many machines.

**Forgetting retired nodes.** They stayed for ever, about 200 bytes each. Deleting a row is not enough, as the next comparison brings it back. A retired record now carries its day, and after seven every node
drops it and refuses it by its own clock; a wrong clock costs only comparisons. Keeping the newest few hundred needs no clock, but retiring more than that at once would drop rows before they had
overruled the old ones. Repair had to learn that a voter which is in nobody's list is lost.

**A seed that is ready greets more.** A handshake holds its place until the stranger has answered, so 16 places turned newcomers away from a seed that had time for them, for up to 20 s each.
Once a node is ready it now serves 256. `BenchmarkJoin -nodes 3000` starts the member lists alone, in 63 processes on an idle 32-core machine:

| Places | Seconds until the seeds had joined | Until every node listed all | CPU for each node, ms |
|---|---|---|---|
| 16 | 0.7, 0.5, 0.8 | 29, 24, 24 | 200, 142, 147 |
| **16, then 256** | 0.7, 1.0, 1.1 | 27, 20, 19 | 130, 133, 127 |

Both keep about half of the machine busy. Loopback has hidden a collapse before, so this does not stand for a run on many machines.

## Probes in detail

Nodes stand on a ring in the order of their random IDs. Each probes its **neighbours**, which are four on each side and a few more if those add a machine or zone.
Less often it probes its [mates](../../docs/cluster.md#placement), and three shortcuts across the ring that spread news. So a node's idle work does not grow with the fleet.

Three missed probes, 3 s apart, make a node `down`. The news floods to everyone, and a node that hears it of itself denies it. A node that reaches
less than a third of its neighbours declares nobody down. The list only guides placement and repair; no promise rests on it.
A node whose probes take over 100 ms, and four times as long as its neighbours', for 15 s calls itself `slow`. It then leads no shard, is no gateway, and is the last to be asked or given a new stack. Awake stacks stay on it until you `move` them.

A node shakes hands with only so many newcomers at once, and the rest come back after a growing, random time. Seeds and members always pass.

## A single seed

A single seed that loses its folder founds a second cluster only if it is [ordered to](founding.md). When the larger cluster reaches it, it exits, and joins that one at its next start. Apps deployed to it in between become forks.
