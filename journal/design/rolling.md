# One command rolls the fleet

Topic: The cluster and its front. `roll` runs on the operator's side, asks the groups themselves whether a node can be spared, and two rolls change the cluster key.

## The problem

The manual said to restart one node at a time while three metrics are zero. At 3,000 nodes that is 36,000 `prepare-reboot`s a year, and those metrics come from gossip: they are zero while a voter is far behind, has no copy, or waits to be vouched for.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| Who drives? | The operator's process. The cluster only answers a question | A roll in the cluster needs a coordinator, and a way to run commands on machines |
| Can a node be spared? | It asks each of its groups' voters, without loading the group. All must be whole, vouched for, and have what was committed half a second ago. Those outside the turn must be a quorum | The metrics, as above. To ask only for a quorum of the rest would let a roll go on with no redundancy at all |
| Has it restarted? | Its process has another random name | The command's end: `reboot` returns before the node stops |
| When is `prepare-reboot` right? | With `--reboot`, or once a turn has changed a machine's boot | Always: it wakes every sleeper on the node, for nothing in a plain restart |
| How does it go on? | A file of the nodes that are done, named by the command, and forgotten after a day. A turn that did harm is not done | By versions or start times: a roll may change neither, and a crash changes the second. An old file would skip nodes silently, where a second restart is harmless |
| Where do vitals travel? | `nodes` asks each node | Gossip, which would carry each change of free memory to 3,000 nodes |

Refused requests are not counted as harm, since an app's own overload causes those too. A node that can no longer run its images is, once: that is the first sign of a kernel which would boot the fleet.
Two rolls with different commands do not see each other, and can both find their node spare.

## Measured

Six nodes in three zones on three cores of a busy machine, with 604 apps, one of them under 10 requests a second. Each restart lost the machine's memory. One run of each:

| Roll | Took | Requests failed | Longest wait | Boots |
|---|---|---|---|---|
| Node by node | 20 s | 0 of 203 | 0.43 s | 0 |
| `--reboot` | 24 s | 0 of 240 | 0.37 s | 0 |
| `--reboot --zones` | 14 s | 0 of 143 | 0.28 s | 0 |

To ask a node with 370 groups whether it can be spared took 30 to 37 ms.

## The cluster key

Only the peers' TLS and the API token derive from it, so nothing stored changes. A node holds up to two keys. The dialler names its own among the protocols that it offers, the listener shows one that both have, and the dialler answers with the same. That costs no round trip, and an earlier release ignores the names.

| Option | Verdict |
|---|---|
| Show one key and accept two | Three rolls, where choosing by name needs two |
| Reread the file while running | No restart, but connections made with the old key must then be cut, with their requests. A restart ends them in good order |
| A second line in the key file | A key may have several lines already |
| Send the new key over the cluster | Whoever has the old key would get it |
