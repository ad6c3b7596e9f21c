# A reboot beside a dead node heals by itself

Topic: Data and ownership. An orderly stop deposits its marks with the neighbours, and a voter that is down for five minutes and not replaced becomes a learner.

## The problem

A rebooted replica [waits for both other voters](old-disks.md). With one of them dead the stack has no quorum, so repair cannot replace the dead one either. On five real nodes, 4 of 4 such apps were refused until `remove`.
The window is the ten minutes of a repair, a day in a zone's outage, and for ever in a cluster of three.

## The options

| Option | Heals | Price |
|---|---|---|
| **Demote** the silent voter. The other two were needed for each commit already, and once the log says so each can vouch for the other | Any reboot after the delay | If one of the two then fails, the demoted one is no help when it returns |
| **Deposit** the marks at an orderly stop | An orderly reboot, also one that began before the death | None for quorums. It needs most neighbours up, so not in a zone's outage or beside a dead node among four or fewer |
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

| Demotion | Without deposits | With them |
|---|---|---|
| Never | 4,702 (`53947997`) | 3,130 |
| After 5 s (`83cf5c64`) | 2,417 | 2,415 |
| After 1 min | 2,323 | 2,194 |
| After 5 min, unless it is being replaced | 3,605 | **2,033** |

Most of what is left is time in which two of the three really are away. Six draws are coarse, so the last three of the right column were drawn again, 12 times from another seed: 2,370, 2,173 and 1,843. Beyond the figures, only the last row
spares 400 groups a demotion and a promotion at every reboot, and lets an operator stop the next node as soon as one is back. No run lost a write.

- **Deposits alone** leave the crashes during a zone's outage: 960 hours.
- **An early demotion** makes deposits worthless, and pays whenever a second node fails while the first is away for a reboot or a short cut.
- **A late demotion alone** leaves the reboots during a repair: 1,326 hours.

`TestWhatHealsADoubleFault` keeps six such cases. Two still need a person: a crash within five minutes of a death, and a death while a demoted voter is cut off. The second healed by itself before.

## What it rests on

**A deposit** is a random number. The stopping node gives it to its neighbours, and then saves it with its marks and their names. A holder confirms it only to the first later process that it hears from, and keeps it in memory alone, since its own disk could bring a spent one back.
A start needs so many of its witnesses that the rest cannot confirm a deposit again. The number needed is set from that rule for starts, so a start needs no more nodes than before, unless its neighbours have changed. It then waits for the holders or their removal.

The study proposed a strict majority of the neighbours that are up. That would have broken "any half of a cluster can start" after nodes were stopped one by one, so those that are down count too.

A start from a disk that is older than the stop has no receipt, and spends the deposit only by its usual question to its witnesses. That is exact while the neighbours are the same. To be fooled, a node must run on such a disk, with mostly other neighbours which have seen no later counter,
unheard by the holders, and then reboot onto the disk of the stop.

**A demotion** is two ordinary changes in the log. Clocks and gossip only say when to try. A group of two has every commit on both disks, so after `remove` the survivor makes the learner its partner with nothing lost: no index is skipped, and images and tokens stay.
It refuses if its own disk is in doubt, or if its log has both steps of a change of voters.

## Wrong guesses

- The survivor first refused with any change in its log. A learner that returns before gossip knows of the death leaves exactly one there, as repair begins its promotion. The test on real nodes failed 5 times in 6, and the simulation had excused it.
- The survivor's new log first leapt in term, as a recovery's does. A `recover` on the learner at the same moment could then have lost an election to it. It now rises by one.

## Tests

`TestADepositServesOnce`, `TestRebootsAndDemotions` and `TestOutliving` passed 300 seeds each. With holders that confirm to anyone, 9 of 36 seeds of the first two failed.
The simulation has the production rule and log, but its own calls between witnesses, and a fixed set of them.

On five real nodes the four apps now answer within 2 s of the reboot. The checker's `reboot-beside-dead` breaks `takeover` on `53947997`, and no promise on this tree.
