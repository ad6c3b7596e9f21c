# Founding, and disks that go back in time

Topic: Data and ownership. Founding needs every seed; a counter catches old disks. Stands: yes.

**Problem.** Raft is safe only while a voter remembers its votes and its log. A node that comes back empty, or restored from a snapshot, breaks
that without knowing it. And a first node that is wiped and restarted with the same command line looks exactly like a first start.

## Founding

| Option | Why not, or why |
|---|---|
| The node without `--join` founds | A wiped first node founds a second cluster and answers 404 for every app. |
| A `--bootstrap` flag | It stays in the unit file, so the same happens. |
| The first address in `--join` founds, if the other seeds are empty | Two nodes given the same seeds in different orders both found. |
| **All seeds are empty and name the same set; the lowest ID founds** | Needs no clock, order or flag. A seed that is silent blocks founding. |

The price is that all seeds must be up the first time. A single node with no `--join` must still work, and no safe rule exists for it, as it cannot
tell a first start from a partition. It gets two nets: survivors call its address every 0.3 s while it listens for 1.2 s, and if it has founded anyway, it stops
when a larger cluster calls.

## The counter

- **A majority of the neighbours, or with the node itself?** We had planned the first. In a cluster of three that means both others, so a node could not restart
  while another was dead. Counting the node itself fixes that and weakens the check: the one neighbour that answers may be the one that missed the
  last rise. So the node waits for the rest too, and the counter at each start also goes into gossip. At first they got 0.4 s, and on a
  busy machine a test's rollback went unseen; now one that was up gets the whole 4 s of the call.
- **Check, then raise.** Raising first lets a rolled-back node that crashes in a loop count its way up to what the neighbours remember.
- **Witnesses answer before their own check.** Otherwise nodes that restart together wait for each other.
- **The counter rises only while log entries flow, and less often on a slow disk.** At first any replication message raised it. With 300 nodes on one disk that, and the witnesses'
  saves, was the likely source of 500 flushes a second that never let up, and restarts timed out behind them.
- **The identity lives inside `groups/`.** Beside that folder, wiping or restoring only the groups would go unseen, and discarding them would take two steps with a crash
  between. Inside, one rename drops both.
- **A damaged identity file stops the node** with advice, instead of making it a new node: on a cluster of one that would set aside the only copy.

IDs are proved in the TLS handshake, so a new node at an old address never receives its predecessor's Raft messages.
