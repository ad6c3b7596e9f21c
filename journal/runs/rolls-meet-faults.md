# Rolls meet a fault at every step of a turn

Topic: Tests and measurements. In 45 meetings the roll ordered no restart that it could have known to be harmful, never ended with 0, and no write was lost. The first run found two bugs.

    go test -tags long ./test/faults -run TestARollMeetsAFaultAtEveryStep -v -timeout 60m

Four real nodes on one machine, with disks in memory. Three apps each take up to 20 writes a second, to the database, the cache and a file, and a fourth cannot run without a shared file. A reboot is a stop that loses the node's marks.
A proxy between `roll` and the API tells the steps apart, and holds the roll until the fault is in effect. The fault is a kill of another node, a full disk on another, or the loss of that file. It comes in the second turn or the last, to a node that has had its turn or is due.
Only one of the three ways to deal those was run; `-roll-shift` gives the others.

## The result at `0ee51292`

Each roll stopped with 1, and afterwards every acknowledged write was in the database and the file. The longest time in which one app took no write, in seconds:

| Step | Restart: death | Full disk | Broken app | Reboot: death | Full disk | Broken app |
|---|---|---|---|---|---|---|
| The first look | 1.1 | 1.0 | 0.8 | 0.9 | 0.8 | 1.4 |
| `prepare-reboot` | | | | 1.6 | 0.9 | 0.7 |
| The last look | 1.2 | 2.6 | 0.8 | 0.7 | 0.8 | 1.0 |
| The command | 0.5 | 4.2 | 0.8 | 39.6 | 10.0 | 0.9 |
| The node stops | 7.0 | 6.1 | 0.7 | 5.1 | 4.6 | 0.6 |
| It is off | 4.4 | 2.7 | 1.2 | 10.2 | 3.4 | 1.0 |
| It starts | 1.3 | 0.9 | 0.4 | 12.7 | 0.9 | 0.5 |
| The verdict | 2.0 | 4.0 | 0.4 | 1.2 | 2.9 | 0.4 |

From the command to the start, two of an app's nodes can be out at once, whatever the roll does, and the test sets no bound. In a reboot the gap then lasts [until the dead node is back](../bugs/open/reboot-waits-for-dead-node.md), which the test sees to once the roll has stopped.
The 39.6 s are no wait of the prepared stop, through which writes went on. They are the time from that node's last answer to its next start.

**It did not pass in one go.** Three clusters shared four cores of a machine with a load near 90. Five of the six series broke off once before their fault, since a plain restart took more than the roll's 15 s, and were run on from that step with a new cluster.
In those that we looked at, the node had left the cluster but not exited. Samples showed nodes waiting for the kernel's lock on cgroups, which all tests on the machine shared. That is the likely cause, and is not proven.

## What the earlier runs found

| At | Seen | Cause |
|---|---|---|
| `75445417` | A restart beside a disk that had just filled | [An old report of that disk](../bugs/fixed/roll-trusts-old-disk-report.md) |
| `75445417` | An end with 0 beside a broken app | By reading: it had crashed in earlier meetings, and [was excused as one that always does](../bugs/fixed/large-roll-never-ends.md) |
| `0abbb939` | Two restarts after a fault at a node's start | The test: it did not hold the roll while it brought that fault about |

At `6f385f3e` all 24 meetings of reboots passed in one go. The testers' 21 scripts on demotions, rolls, placement, suspended caches and alerts said "right" there, and so did their controls.
