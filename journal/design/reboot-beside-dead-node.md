# A reboot beside a dead node heals by itself

Topic: Data and ownership. A voter that is down becomes a learner when another stops in good order, or after five minutes. Deposits of marks lost writes, and were removed.

## The problem

A rebooted replica [waits for both other voters](old-disks.md). With one of them dead the stack has no quorum, so repair cannot replace the dead one either. On five real nodes, 4 of 4 such apps were refused until `remove`.
The window is the ten minutes of a repair, a day in a zone's outage, and for ever in a cluster of three.

## The options

| Option | Heals | Price |
|---|---|---|
| **Demote** the silent voter. The other two were needed for each commit already, and once the log says so each can vouch for the other | Any reboot after the delay | If one of the two then fails, the demoted one is no help when it returns |
| **Demote at an orderly stop,** however short the absence has been | An orderly reboot that begins once the death is known | While the stopped node is away, the demoted one is no help |
| Deposit the marks at an orderly stop | An orderly reboot, also one that began before the death | [Unsafe](#why-the-deposits-went). It also needs most neighbours up, so not in a zone's outage or beside a dead node among four or fewer |
| Leave the digest with the stack's own replicas | | Not built: a plain restart would have to reach the one that holds it |
| Record the demotion in the directory, where a survivor could lift it alone | Both double faults | Not built: shards of three have the same problem, and nowhere to record it |

Nothing was found for a power cut after which one machine stays off: two crashed disks cannot prove that neither went back.

## A year's faults

`TestAYearOfDoubleFaults` plays each pair of absences on the production log, in the simulation, with a model of repair's timing and an operator who removes a dead node after an hour.
It weighs each pair by how often it befalls one of 400,000 stacks. All rates are assumptions, for one node in a year:

| Restarts | Reboots | Crashes | Power, for 1 to 6 h | Deaths | Cuts, to 15 min | Its zone, for 6 h |
|---|---|---|---|---|---|---|
| 12 | 12 | 0.57 | 0.65 | 0.03 | 1 | 1/6 off, 1/6 cut |

Crashes and power follow Dean's figures for a cluster of Google's. No roll goes on in a zone's outage, but one does beside a single dead node. Stack-hours without a quorum, from 6 draws of each pair, the same for all:

| Demotion | Alone | With deposits | And at an orderly stop |
|---|---|---|---|
| Never | 4,702 (`53947997`) | 3,130 | |
| After 5 s (`83cf5c64`) | 2,417 | 2,415 | |
| After 1 min | 2,323 | 2,194 | 2,322 |
| After 5 min, unless it is being replaced | 3,605 | 2,033 | **2,258** |

Most of what is left is time in which two of the three really are away. Six draws are coarse: the last three with deposits, drawn 12 times from another seed, gave 2,370, 2,173 and 1,843. So the figures do not part 2,258 from 2,323,
and the model also lets a stop demote while a new replica is being copied, which the product does not. But only the last row spares 400 groups a demotion and a promotion at every reboot, and lets an operator stop the next node as soon as one is back.
And the delay of a minute alone leaves a reboot in that minute stuck. No run lost a write, as none had an old disk.

- **Deposits alone** leave the crashes during a zone's outage: 960 hours.
- **An early demotion** makes deposits worthless, and pays whenever a second node fails while the first is away for a reboot or a short cut.
- **A late demotion alone** leaves the reboots during a repair: 1,326 hours. Demoting at the stop removes them.

`TestWhatHealsADoubleFault` keeps eight such cases. Four still need a person: a reboot within 20 s of a death, a crash within five minutes of a death, a death during a reboot, and a death while a demoted voter is cut off. The last healed by itself before. The first now heals [after `prepare-reboot`](../bugs/open/reboot-waits-for-dead-node.md), which the model does not play.

## Why the deposits went

They came in `63a6061c`, and went in `b8b6821b`. A stopping node gave a random number to its neighbours, and saved it with its marks. Each holder confirmed it only to the first later process that it heard from, and a start had to reach so many that the rest could not confirm it again.

But a start from an older disk has no receipt, and asks the witnesses that its own list names. It can run unheard by the holders, and acknowledge writes. A reboot onto the disk of the stop is then believed.
In the simulation (`1c3dc8b5`) that broke 18 of 24 seeds. We had thought that it took other neighbours. By the code, an older list that only has more of them down will do, since a start needs half of those that it lists as up.
So will a damaged receipt with such a list, or a holder that is removed and still runs.

| Cure | Why not |
|---|---|
| A fellow voter must also say that it has heard of no later run | The later run need not speak to it. Without a reboot it keeps its marks, and needs one voter. It can be vouched for through a relay, or without a voter that is removed. The voters can change after the stop. Each hole needs a rule of its own |
| Deposit with the same nodes for the node's whole life | They die and are removed, and a disk from before the upgrade does not know them |
| List it as not promised | `53947997` keeps those writes |

The loss is a death during a reboot, and a reboot in the 9 s before a death is known. A stop could demote any voter that does not answer, but then nodes that stop together would demote each other.

## What it rests on

[A later entry](seats.md) widens who may go on after `remove`, and demotes before any replacement.

**A demotion** is two ordinary changes in the log. Clocks and gossip only say when to try. A group of two has every commit on both disks, so after `remove` the survivor makes the learner its partner with nothing lost: no index is skipped, and images and tokens stay.
It refuses if its own disk is in doubt, or if its log has both steps of a change of voters.

A rebooted replica of a pair trusts its partner's word on the members. That holds through a promotion: the partner must store the second step, which tells it that the first is committed, and the same write names the third voter.

## A demotion that is cut short

If the leader fell between the two changes, a group with no other node to recruit stayed a pair without a learner, and `remove` of one of the two then did not suffice. A test that drops the voter by hand showed it every time.
Repair now gives such a pair a learner: a neighbour that is down, and would be its best third voter. The log does not say who was dropped, and in a cluster of three there is no choice. Another node costs only a whole copy when it returns.

Raft could demote in one joint change, which would leave nothing to finish. But the log's header would have to store the learners-to-be, and a release that reloads in between would forget them and disagree about the members.

## Wrong guesses

- A stop first demoted a voter as soon as it was listed as down. `TestRestartKeepsTheCacheHoweverLongAFollowerLags` then failed: a follower was paused for 10 s, the home stopped, and the follower's return no longer made a quorum. A stop now spares one that has been listed for under 12 s, which is about 20 s of silence. The table's last column was drawn without that delay.
- The survivor first refused with any change in its log. A learner that returns before gossip knows of the death leaves exactly one there, as repair begins its promotion. The test on real nodes failed 5 times in 6, and the simulation had excused it.
- The survivor's new log first leapt in term, as a recovery's does. A `recover` on the learner at the same moment could then have lost an election to it. It now rises by one.

## Tests

`TestTheDiskOfAStopProvesNothing`, the case that the deposits failed, and `TestOutliving` passed 300 seeds each. `TestRebootsAndDemotions` lost no write in 300, but [one never healed](../bugs/fixed/pair-with-damaged-log.md).

On five real nodes the four apps answered within 1 s of the reboot. The checker's `reboot-beside-dead` now waits until the death is known, and breaks no promise.
