# Recovering from the last copy

Topic: Data and ownership. Going on from the last copy takes an operator's order. Stands: yes.

**Problem.** When 5% of the machines die together, about 0.7% of the stacks lose two of three replicas, and [no placement changes that](placement.md#can-placement-save-more-quorums).
Each still has a whole copy, and answered 503 for ever. The operator needs a way back that risks only what it must: the last writes.

**Never automatic.** From inside, two dead nodes look like two that are cut off and still serving. Only a person can know, so there are two orders: `remove` states the fact,
and `recover` accepts the loss.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is a node kept out? | A gossip row of its own, kept for ever | A worse health in its record | A node overrules its own record, which is what makes false alarms harmless. |
| How does it find out? | Witnesses answer its start with an impossible counter | A new check | The rollback check already sets a disk aside before the node votes. |
| Same group or a new one? | The same, with term and index raised by 2³² | A new stack ID | Domains, logs and the user ID hang on the stack's ID. After the leap no epoch or directory version is used twice, and another survivor drops its copy by the ordinary check. |
| Who is asked? | Every node | The survivor's members, and the directory | Both can be stale. A replica that slept through two moves names two dead nodes while the group lives on elsewhere; a test builds that. The price is one call to each node, and no recovery while one is down and not removed. |
| What of the log's tail? | Applied | Cut at the commit index | A follower saves that index lazily, so acknowledged writes lie beyond it. Keeping an unacknowledged one is allowed. |
| Which voters? | The survivor and one recruit | The survivor alone | Alone it would acknowledge writes on one disk until repair came. A pair commits nothing until the copy is made, and the log already knew how to fill one. |
| Images? | All dropped, under a new revision | Keeping those of a sleeping stack | The survivor may have missed the wake that spent them, and the cache would go back. The revision fences a wake that was planned with them. |

Each node saves the removals before it answers the census, so by the time a group is recovered no listed node will dial the lost ones or take their votes. The machine is changed
before the log and the group is stranded until the log is replaced, so a crash in between only means giving the order again.

**What the tests found.** The first end-to-end test had to cheat to restart the survivor: a node alone cannot vouch for its disk, so in a cluster of three it could not start
to take the order. Hence `node --remove`, which takes IDs only, since a flag outlives its purpose and a successor has the same name. And the verdict first used the removals
known after the census, not those sent with it; the survivor's own check refused the order.

**What the simulation found.** It destroys two voters while replicas move, and gives the order under kills, power losses and failing disks. A write may go missing only if the survivor
had neither applied nor stored it. The scripted tests had given the order only on a healthy disk, to a survivor that knew its members.

| Seen | Cause | Change |
|---|---|---|
| The order destroyed the last copy (1 of 1,000 seeds) | `errors.Join(Rewrite, MarkSynced)` runs both, so after a failed rewrite the new header landed on the old log. A full disk would do it. | In sequence. A test fails each disk call of a salvage in turn. |
| A stranded stack was not taken for one (1 of 100 seeds) | The survivor had missed a move, and counted on a member that was alive but had given its replica up | It keeps the heirs that such a member names. Asking every node about every group with a dead member was the other way, and grows with the cluster. |

A third failure was the test's own: a read that began before the order expected the writes that the order gave up. Since then 2,000 seeds of each scenario have passed. With the dropping of
images taken out, 5 of 100 fail. The census and the directory's update are not simulated.

**What busy cores found.** The tests in `internal/cluster` kill two nodes while a new cluster still spreads its shards. Eight copies at once on six cores, under `-race`, failed 5 runs of 319.

| Seen | Cause | Change |
|---|---|---|
| The recovered stack had no name (2 runs) | No stall, as first guessed. The claim was milliseconds old and on the two lost nodes only, as in 3 of 246 runs that looked. Recovery may lose that. | The tests wait until every voter has the claim. Giving a recovered stack its name back would also revive one that `destroy --lost` had ended. |
| The survivor held no copy (2 runs) | It had just left the shard, and deleted its copy after the census, on answers that the lost nodes gave before they died | The order takes a new census of that group |
| A wait timed out, and a race with the clean-up hid why (1 run) | Unknown. By reading, a copy that missed a move was listed only once a check of its own had run, so `recover --all` could leave a shard out. | In a census each replica first asks its own members: two messages, whatever the cluster's size |
| A shard kept a fourth copy for a minute (1 of 108 later runs) | By reading, and then in a scripted test: a node that is dropped while it fetches its copy answers the farewell with "none here", and then installs it. It kept that copy until its next start. | A new copy is compared with its members once |
| Recovering the shards had not ended after 9 minutes (1 of 24 runs of the package) | Seven leaders had lost their quorum in mid-move. Each kept offering a copy that it could not vouch for, and held one of the receiver's four turns to fetch for 5 s at a time. The moves also held repair's slots, for up to an hour. | No offer while a vouch is unanswered. A move ends once most of its voters are down. |
| Drains stalled after a slow disk (3 of 9, in a chaos run) | Not proved for those runs. In a scripted test, a draining node that held the copy of an abandoned move waited 10 minutes for its removal. | Such a copy is dropped at once |

**Left open.** A shard with no copy left could be refilled from the stacks, whose IDs hold their names; so could a name that a recovered shard lacks.

## What `recover` waits for, in detail

`recover` refuses a group while a node that its survivor or the directory names is silent and not removed. The refusal gives their IDs. Other nodes may be down, unless a move to one could have gone unrecorded:
a shard waits for the 32 nodes nearest to it, and an app of a recovered shard for all. It then goes on from the
newest whole copy, with all that is in its log, and returns once a second node has a copy too. Until then the stack accepts nothing. Repair adds the third.

| Recovered | May be lost | Also |
|---|---|---|
| An app | Its last writes and releases: all that the survivor had not received | It boots with an empty cache. A scheduled call can be repeated. If the survivor lacks the release's files, deploy again. |
| A shard, listed as `directory/N` | The last changes to a 64th of the names, domains, accounts, tokens and certificates | An account's apps stay its own, but check its ceilings. All the shard's tokens are revoked, as any of them may have been; the survivor's log names them. `recover` gives an app that has lost its name that name back, and `--list` shows any that still lack theirs. Unless it is an account's, such an app needs new limited tokens, as does one that you deploy later for a token that is older than the recovery. If another app has the name by then, neither is deleted: destroy that one, and recover again. |

- **With no copy left** an app comes back from [the archive](../../docs/archive.md) by `restore-cluster`, once its nodes are removed; do not destroy it first. Without an archive it needs `destroy --lost` and its backup. `recover` makes a shard again, empty, if most nodes answer, and its apps get their names back. Add its domains again.
