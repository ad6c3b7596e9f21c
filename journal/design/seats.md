# A demoted voter keeps its seat, and a pair can always go on with it

Topic: Data and ownership. One package says who counts as a replica. The better of two sound logs goes on without a third voter that is removed, full or damaged, at any step of a change.

## The problem

[Demotion](reboot-beside-dead-node.md) lets a node reboot beside a dead one. At `3674944e` a tester, a model, found nine faults in it, and three left two good disks without a quorum.
Repair, `drain`, `roll`, `recover` and the format level each had their own idea of a voter, a learner, a retired node and a short disk. The aim was that a demotion never leaves an app worse off than none.

## One answer

`cluster/seats` decides from a group's members and a view of the nodes, and does nothing itself. So the simulation runs the same rules.

| Question | Asked by |
|---|---|
| `Holders`: whom does the group count on? | `drain`, `roll` |
| `ToDemote`: who loses its vote now? | Repair, a stop |
| `Demoted`: which learner has the third seat? | Repair, `fork` |
| `Burden`, `Heir`: who goes on without whom? | Repair after `remove`, `recover` |
| `CanSpare`: can it do without these nodes? | `roll` |

The format level lies below the cluster's packages. It counts all members, and with under three also the whole cluster.

## A demotion that is whole

| Option | |
|---|---|
| Do without demotion | 4,702 stack-hours a year without a quorum in the model of a year's faults, against 2,258 with it |
| One simple change, from voter to learner | Raft allows it, and it cannot be cut short. But members change when an entry is applied. One of the pair could then know that it is in a pair while the other still commits with the third, and all that follows rests on the pair's having every commit |
| One joint change with a learner-to-be | The log's header would need a new list, and an earlier release would forget it at a reload |
| **Make the half-way state harmless** | Chosen. A pair without a learner goes on with any node, raises no level, and is given its learner later |

The leader drops a voter only after both that stay have stored an entry made since the request. Gossip about disks only spares the try.

## Going on without one of the pair

A survivor writes a new log, with itself and an heir as voters, that follows all of its old one. That loses nothing if it has every commit. The first rule allowed only a settled pair, and the simulation excused every change in progress.

The rule now lists each set of voters that a leader can have gone by: the present ones, the earlier ones of a change in progress, and those after each change that the log holds uncommitted.

- If each set needs the survivor, it has every commit.
- If each needs the survivor or one witness, the better of the two logs has every commit, as in an election. The witness must not lead, nor be waiting to be vouched for, and must have saved the removal.

The survivor is unloaded, and answers nobody, from before it asks until its log is replaced. So it acknowledges nothing meanwhile, and of two that ask each other at most one gets an answer. We first wanted to rank the two by log and ID, but logs move between the two questions.

| The other of the pair | What keeps its word from passing an old disk of the survivor |
|---|---|
| Removed | Nobody listens to it |
| Has lost its log | It forsakes that log first, and the learner is asked too |
| Still runs, with a full disk | The directory has the new voters before the log does. So this is only for apps, and only if no witness is needed. A shard's few entries go into the node's reserve |
| Only silent | Nothing. It is waited for |

The replica on the full disk may never hear that it was outlived. Our first version then let it outlive the survivor in turn, or refill a survivor that had lost its log, and either lost writes. The simulation has only one bad node, so it took a second reading to see that. Both steps now ask the directory first.

Having a full disk forsake its log would have worked for shards too. But until the heir has caught up, the survivor would hold the only copy.

## Demoting first

A voter used to keep its vote while any replacement was planned, which could be for ever. Now all demotions go before all copies. The demoted node stays a learner beside its successor, and its return calls the copy off.
That costs four small entries for each group of a dead node. In the model of a year, demoting after one minute, and so before any replacement, gave 2,323 hours, which its six draws cannot tell from 2,258.

## The simulation

`TestTwoGoodDisksServe` has three nodes flap, fill their disks, lose power and move the lead, while each believes anything of the others, as late gossip or a failed drain can make it. One of them also gets old disks.
That one is then destroyed or stays full, at whatever step the group is in. The other two must serve with every write, and no recovery is run.

The first 1,000 seeds of it, of `TestOutliving` and of `TestRebootsAndDemotions` gave five failures:

| Seeds | Cause |
|---|---|
| 1 | [A lost write](../bugs/fixed/old-disk-refills-former-partner.md), by a rule that was older than this work |
| 1 | The witness knew that the survivor's last entry was committed, and was taken for having moved on |
| 3 | The survivor had rebooted, and the full disk had an entry that it lacked. See below |

That version mostly lost its node while the group had three voters, and still passed with the witness taken out. It now waits for the node to be one of a pair, more often than not in the middle of a change, and CI's 12 seeds fail without the witness or without the rule for a full disk.
No seed of 200 noticed a witness whose log was better, so `TestOnlyTheBetterLogGoesOnInTheMiddleOfAChange` covers that.

Seeds 5,001 to 6,000 of all three then lost no write, and all healed. One reported a fork: a node had outlived its partner, gone back to an older disk before its heir had a copy, and later got the newer disk again. That branch had acknowledged nothing, and the test now allows the report for such a disk alone.

## What is left

Each of these waits for room or for `remove`, and needs no `recover`. The simulation removes the node in the first two.

- The disk fills between the two steps of a change. With its log it could still commit with the third voter.
- The survivor has rebooted, and the full disk has entries that it lacks. It may have forgotten them. With three voters that waits too, unless the third has them.
- One of the pair is silent when the demoted node returns. That is the price of a demotion, and the model of a year counts it.
