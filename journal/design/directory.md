# The directory's shards

Topic: The cluster and its front. Names live in 64 Raft shards. Stands: yes.

**Problem.** 400,000 names, no coordinator, a lookup on every wake's path; and the same code must start a three-node cluster in a moment.

- **64 shards, not 256 as first planned.** A small cluster holds every shard on every node, so founding, each `ls` and each replaced node pay for all of them.
  At 400,000 apps a shard is 6,250 entries, which is small enough to keep in memory and checkpoint as one file. With 64, three nodes are up 0.3 s after they start.
  256 was not measured. Splitting shards as the cluster grows would suit both ends, but needs agreement across groups.
- **The map is gossip, versioned by each shard's own log index.** A root group would be a coordinator. A stale map costs a retry, as members change one at a time.
- **More copies in a large cluster.** This came from arithmetic before the test that kills 5% of machines. With three copies, a shard loses its quorum
  with probability 0.7%, so one of 64 does 37% of the time, and then `ls` and a 64th of all deploys fail for good. With five copies it is 7%, with seven 1.2%.
- **Writes carry a random token, and a shard remembers its last 256 verdicts.** A conditional write that is repeated after a timeout would otherwise report a
  conflict with itself, and a claim that arrives twice could bring back a name that was freed in between.
- **All nodes ask a shard's replicas in the same order.** At first any replica that was asked took the lead, and after 0.7 s the next was asked too. That held
  until 300 nodes repaired 5,500 stacks on one disk: elections took longer than that, seven replicas deposed each other in turn, and `ls` failed again and again. Now a replica
  points to a leader that it knows, and one that answers pings is given 3 s. With 3,078 deploys at once on saturated machines that was still not enough:
  callers whose handshakes were slow went on to other replicas, which deposed a healthy leader. Those now relay to it for as long as it answers them. Hints need no leader, and are spread.
- **Listing asks each shard for one and a half times its share of a page**, and cuts the merge at the first shard that stopped short. Asking each for a whole page reads 64 times too much.

## Bulk deploys

3,078 deploys at once on 171 one-core machines timed out, and failed. Each deploy opens connections to a leader, an anchor and three replicas, so the cost is mostly handshakes on other machines, and
every timeout added a hedge. Two changes:

- **Admission where the deploy enters**, two for each core of the machine: 342 at once in that run. A limit at the leader would refuse only after the handshake that was the cost. Making an app is safe to
  repeat, so a refusal, or a timeout on a shard whose nodes are up, is a 429 that the client retries. A shard that lacks its quorum is still a 503.
- **Gateways.** Sending callers to a shard's followers would divide the leader's connections by seven; a gateway for each stretch of the ring makes it the square root, and the caller keeps one warm connection in place of 64
  cold ones. Hints are on a wake's path, and still go direct.

**The shards are not what limits registering.** 400,000 apps in three minutes is 35 writes a second for each shard, and a group commits over a thousand. On three local nodes an app cost 31 ms of CPU on all of them
together (one run of 1,000): a quarter to write logs, a sixth to make the replicas' folders, a tenth to send messages. That is 12 s for a machine's 400 apps, so nothing was changed.

## Where shards live, and who calls them

Names, domains, tokens and certificates live in 64 hash shards, each a dormant Raft group. A shard has 3 copies, 5 from 12 nodes and 7 from 100, on the
nodes that follow its point on the ring. Shards move once nodes have stopped coming and going, and gossip says where they are.

Each node keeps a connection to one copy of each shard. In a large fleet the ring is cut into about √N stretches, and what needs a quorum goes through the first node of the caller's stretch, or around it if it is slow.
So a shard's leader hears from 64 nodes of 3,000.

Deploys queue on the node that takes them. Those that the queue or a slow shard has no room for get 429, and the client comes back.
