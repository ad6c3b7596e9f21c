# The audit is a set of lines on a few disks, with no quorum

Topic: Data and ownership. A call's line is synced on two nodes before the call acts. Copies merge by union, so the audit works when the directory does not.

**Problem.** No log named the token that had destroyed an app. The line must outlive the app and any one node, and come before the change. Yet `remove`, `recover` and `restore-cluster` are changes too, and are needed exactly when quorums are gone.

Only the choice was built. The other ways were dropped on arithmetic.

| Where | Why not |
|---|---|
| The stack's log | A destroy deletes it, and accounts and tokens have none |
| The directory, a key for each line | This was the first plan, as repair and recovery come with it. But a shard is held in memory and loaded whole, and a wake's first lookup may wait for that. At 200 bytes a line, a budget that doubles a shard of 6,250 apps is 500,000 lines in all: 50 for each of 10,000 accounts |
| The directory, compressed pages for each account | 64 KiB each is 10 MB more in a shard, and the operator's 400,000 deploys would all replace one entry |
| Raft groups of its own | Placement, repair and recovery for a third kind of group, and a second store for the calls that have no quorum |
| **Files on the nodes after a point of the ring** | Chosen. Lines are never changed and have random IDs, so there is nothing to agree on |

## The rest

| Question | Choice | The other way |
|---|---|---|
| When | On the node that is called, after the token's check and before the handler, for every route but those that only view | In each handler, a new one would forget. Afterwards, a crash leaves a change with no line. The price is that a line does not say how its call ended |
| Whose nodes | An account's lines follow its hash, so a customer's search asks 16 nodes. The operator's other lines follow the node that took the call, whose neighbours it is connected to | One trail for the operator would put a bulk deploy on three nodes. By node for all, each customer's search would ask the fleet |
| Too few disks | A customer gets 503, and has needed the directory's quorum anyway. The operator does with one, or with memory if all are full | Refusing the operator leaves no way to remove dead nodes or empty a disk |
| The bound | 90 days, and a budget for each day beyond which limited tokens are refused. An account can hold 1.4 GB | A ring of the last N lines lets a stolen token read a variable N times, and so erase what it did. A token gets half the budget, so that one runaway script leaves the admin able to revoke it |
| Repair | Each node offers what it has to the trail's present three: when those change, when a write has missed one, in a drain, and daily. Digests of days are compared first | |
| Copies that are no longer needed | They stay until they expire | Deleting one once three others have it can lose all, if two groups of nodes each take the other for the holders |
| Secrets | Details are taken by name, and a token's name is cut at its dot | A list of what to leave out misses the next field. `run` has its command in the URL, and an archive's address may have a password |

**Limits.** A token's count for the day is in memory, and starts again with the node; the account's is the file's size. A customer's search may miss lines for some seconds after more than a dozen nodes have joined just before the trail's.
The operator's call is filed under the account that a lookup finds just before, so one that races with a change of the name's owner, or finds no copy of the shard, may be filed wrongly or under none. `--app` still finds it.

**Figures.** Searching a full day of 16 MiB took one node 0.78 s, and 55 ms with `--app`, whose name is sought before any decoding (`BenchmarkSearchingAFullDay`, on a busy machine). Each page of a long answer reads its day again.
The operator's search of all, over 10,000 trails and 50,000 lines of one day, took 2.6 s while it sorted after each file, and 0.84 s without that.
What a line costs a deploy was lost in the noise of a shared disk: registering 2,000 apps took 22.5, 19.5 and 18.8 s with the audit, and 15.7, 20.4 and 26.6 s without, in alternate runs. By count it is three appends with a sync, of which two are waited for.
The checker's load `audits` caught the planted fault, a line that stays on one node. Without it, none of 412 changes was missing under kills, wipes, partitions and pauses.
