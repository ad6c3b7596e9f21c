# One command rolls the fleet

Topic: The cluster and its front. `roll` runs on the operator's side, asks the groups themselves whether a node can be spared, and two rolls change the cluster key.

## The problem

The manual said to restart one node at a time while three metrics are zero. At 3,000 nodes that is 36,000 `prepare-reboot`s a year, and those metrics come from gossip: they are zero while a voter is far behind, has no copy, or waits to be vouched for.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| Who drives? | The operator's process. The cluster only answers a question | A roll in the cluster needs a coordinator, and a way to run commands on machines |
| Can a node be spared? | It asks each of its groups' voters, without loading the group. All must be whole, vouched for, and have what was committed half a second ago. Those outside the turn must be a quorum | The metrics, as above. To ask only for a quorum of the rest would let a roll go on with no redundancy at all |
| Has it restarted? | Its process has another random name, and is not stopping. [A reboot must be seen too](../bugs/fixed/roll-outruns-reboot.md) | The command's end: `reboot` returns before the node stops |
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

## The scenario

`tidelab bench rolling` has `fleet-share`'s crowd. Its sleepers wake again and again, each up to `--window` after its own sleep, since a round's pauses would spare whole turns. `roll --reboot` leads. A reboot takes the node off the clients' list, stops it,
and starts it with an empty `/dev/shm`, its folder out of the page cache and another build name. Then libc is replaced on each running node. No request is sent twice, and only a boot that no visitor waits for is allowed.

Its first quick runs, on four cores of a machine that lost half its time to steal, showed three faults that owe nothing to that:

| Seen | Cause | Now |
|---|---|---|
| 6 of 31 wakes in the libc update were cold, and one was refused. One app booted three times | A sleeper's renewal stops it, and whoever comes then waits for the boots. Their arrival calls the stop off after the app has gone, so it is tried again | A sleeper that was used in the last 10 minutes, or half of `--renew-within`, counts as awake: its app is renewed beside its predecessor, and its servers wait for a longer sleep, within their 30 days |
| 7 of 70 wakes in the kernel patch were cold | A stack that fell idle between `prepare-reboot` and the stop was stopped cleanly, since keeping both images and keys cannot be called off | That sleep keeps both, and holds requests as an eviction does. The next run had 0 |
| Two requests to an awake app said `Tidewell-Wake: cold` | A successor had come up while its predecessor answered them | Such a start is no request's wake |

So those of the scenario's sleepers that are never left for 40 s get new apps and keep their old servers. A server's renewal still costs a visitor who meets it a boot, and `fleet-share` renews those with nobody coming.
Taking any sleep once 24 hours are nearly over would have kept the old deadline, and with it the boots, for just the stacks that are most likely to be visited.

A survey that met a stack in mid-wake or mid-sleep took its parts for current, and the next began their periods anew. That had only made `status` flicker, but a stack that sleeps often would now never have been due. Such a survey keeps what the last one found.
So does one that a whole sleep or wake has overtaken. We had missed that case, and 1 of 12 runs of a test of renewals on four busy cores met it: `status` called the stack current, and its periods began anew.

A test of renewals also woke on a stack's kept overlay, found the former `node` there, and booted. The likely cause is that the file was still held at the overlay's last refresh; a test can bring that about. An overlay that has met an update is now refreshed once more, at its next wake. [That was not enough](../bugs/fixed/renewed-image-meets-old-library.md).

### On a quiet machine

One run of `de064b76`, on 32 cores with Linux 6.18.44 and one disk for three nodes. The heaps had their full sizes:

    bin/tidelab bench rolling --db-mb 32 --cache-mb 16 --reboot 10s

| ms | Count | p50 | p90 | p99 | Slowest | Cold |
|---|---|---|---|---|---|---|
| Wakes, kernel patch | 112 | 129 | 236 | 480 | 599 | 0 |
| Wakes, libc update | 61 | 123 | 275 | | 1,068 | 4 |
| Awake requests, kernel patch | 18,194 | 10 | 21 | 989 | 3,851 | 0 |
| Awake requests, libc update | 12,030 | 7 | 13 | 40 | 530 | 0 |
| Next requests | 3,479 | 19 | 53 | 981 | 3,228 | 0 |

Nothing was refused, no cache was emptied and nothing booted for the kernel, but [the 500 ms are missed](../bugs/open/roll-holds-busy-apps.md). The patch took 183 s, and a node's stop 6 to 8 s.
We had expected no sleeper to be left for 40 s. The three cold wakes whose times were kept came 74 to 80 s into the update, so the likely cause is that the renewal of an app keeps its stack awake, and the client waits for a sleep. [A later trace](what-a-roll-waits-for.md) found another.

The fleet's scripts, once each on a busy machine: `kernel_patch_boots` (with and without `--unprepared`), `new_machines_stay_empty`, `update_stops_busy_app` and `reboot_beside_dead_node` said "right".
`busy_stack_pauses` did not, with stops of 0.55, 0.38 and 0.39 s. Nor did `wake_after_renewal`, with 336, 454 and 610 ms against 97, 160 and 251 before the update.
