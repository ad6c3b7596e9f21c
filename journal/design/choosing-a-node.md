# Which node wakes a stack when hosts are short

Topic: Speed under load. A wake goes to a holder with a quarter less steal, a takeover boots on the calmer survivor, and steal is not blamed on the disk. In a model that cuts late wakes by a fifth; no choice between two holders reaches the target. Stands: yes.

## The problem

On [15 machines](../runs/fleet-share-on-machines.md), 14 of 23 late wakes began on a home with much steal, although such a home [offered its wakes](stolen-processors.md).
With a node silent, its sleepers took up to 2.9 s, one of its awake stacks took 12 s, and 26 requests to a stolen machine were refused. That run's files were not kept, so causes were sought by reading and by emulation.

## What was already well

| Question | Answer |
|---|---|
| How old is the home's knowledge of the standby? | It has none. The offer names a delay to beat, and the standby compares its own, which was up to a second old |
| Does a commit wait for the slower follower? | No: commits and the gate take the first answer. With a node silent there is no second, and the stolen survivor is in every round |
| Has the standby fresh images after a renewal, or a move back? | Yes. With steal reported on one of three nodes, all 8 of its wakes ran on their standbys, from images, 2 of them after a renewal. None of the other 16 moved, on a machine whose real steal was about 1 |

## Which signal

A virtual machine of 32 cores had real steal: 0.95 at the median, from 0 to 2.9. For 14 minutes a real-time thread read `/proc/stat` and timed its own timer ten times a second, and each second ran a chain of 300 sleeps and short steps.
The chain took 43 ms when calm, 79 at the median and 234 at p99. The table has the rank correlation of each signal with its time, over 808 chains.

| Signal; its age | 0.1 s | 0.6 s | 1.1 s | 5 s |
|---|---|---|---|---|
| Steal, with a memory of 0.5 s | 0.71 | 0.69 | 0.66 | 0.63 |
| … of 2 s | 0.70 | 0.69 | 0.67 | 0.64 |
| … of 5 s | 0.69 | 0.68 | 0.67 | 0.64 |
| The timer's lateness, with a memory of 2 s | 0.62 | 0.61 | 0.60 | 0.57 |

**The guess that a measured wake-up foretells better was wrong,** even on the chain's own core. It samples ten moments, and the kernel counts them all. The memory hardly matters.
`fleet-share` now saves both signals, so the next run can ask again of real wakes.

## Which rule

The model of `bdc74c70` (`scripts/steal-model`) plays 200,000 wakes on 48 machines. Steal is log-normal: episodes of 40 s, a quarter of them common to all, and gusts of a second. 22% of homes are over 1, as in that run.
A wake slows by three quarters for each unit. With the old rule 5.7% are late, and 7.0% if half is common, where the run had 7.7. **These figures are the model's, not the product's.**

| Late wakes | That steal | A third of it | Built |
|---|---|---|---|
| Always at home | 11.1% | 3.79% | |
| Before: offer from 100 ms, to a standby with half | 5.74 | 1.88 | |
| **A lead of 40 ms, or a quarter** | 5.39 | 1.67 | Yes |
| … and **the counters are read at the wake**, with a memory of 1 s (that memory alone: 5.32, 1.63) | 5.03 | 1.55 | The reading |
| … or **the entry connects during the wake** | 5.01 | 1.55 | Yes |
| Both, with a lead of 20 ms or a tenth | 4.56 | 1.34 | No: 39% of wakes would move, against 33, and the model leaves out their colder caches |
| The entry knows by gossip 5 s old, and goes straight | 5.34 | 1.66 | No |
| … and with no delay at all | 4.41 | 1.31 | |
| The next 300 ms are known | 4.15 | 1.20 | |
| Three holders | 3.03 | 0.96 | No |

So choosing between two is near its limit, which is far from the 0.5% that the target allows. What is left is a shorter wake, or a third holder.

- **The lead.** Half was right for a disk's backlog, which is a forecast. For steal it left a wake on a home with 3 beside a standby with 1.6. Offers begin at 0.3, and one that is declined costs a round trip.
- **The reading** takes 60 µs, and nothing on a machine that has never had steal. It does not change the gauge, so nodes that share a machine agree.
- **The connection.** An entry dialled an unexpected home only after the wake: up to two handshakes in a row. That home now tells the entry as it begins. The gain is counted, not timed: up to four round trips.
- **Going straight** saves the hop through the stolen home, and old news loses as much.

| Not built | Why |
|---|---|
| A third copy for every sleeper | It takes half as much disk again, and those machines had as little as 3 GB free |
| A third copy once both holders are stolen | 1.4 GB would be read and sent by a host that is short, for each of its sleepers, in episodes that may last 10 s. Few of a real fleet's sleepers would wake in one |
| Awake stacks leave | The pause is short, but the draft before it [took 20 s on starved cores](moving-while-it-runs.md), and the stack then faults its heap in again. A host that they had left would also have no steal to show |

The last two were weighed, not run.

## With a node silent

Three nodes had a core each. A real-time thread took two thirds or more of one survivor's, and that node read its steal from a made-up `/proc/stat`. The machine's real steal, of 1 to 2, came on top.
So this is far harsher than the real run, and finds causes, not figures.

| Seen or read | Cause | Change |
|---|---|---|
| Refusals after 1 s: "the disk had no room". 14 of 175 next requests, from real steal alone | The kernel's pressure leaves steal out, so waits for the host were put down to the disk. A claim was also withdrawn for a "slow disk" | A second estimate of the disk's speed counts steal as pressure, from 0.5 and fully at 1. The door and giving way use it. The pager's prices are as they were |
| Boots on the stolen survivor, which never ended | The lower ID takes over, whatever its host does | It first offers the boot to the other survivor, by the rule for wakes |
| Each entry, and then each replica, found the silence out for itself: 150 and 125 ms in a row | Only directory lookups went by the list of members | An entry asks the next replica at once if the home is listed as down. That one waits 50 ms, if a standby has the images. A takeover that would boot waits as long as before |
| 500 connections to the paused node in 20 s | Each request dialled its likely home ahead | Not if that seems silent |

None of this touches a claim. An offer only decides who tries, and the log still accepts one claim for a revision.

Three alternating pairs followed, with light traffic, heaps of 32 to 128 MB, and next to no real steal. One survivor had two thirds of its core taken, and the other none.
Before is the code of `a50c2ed5` and after that of `88d026da`, so other work on the wake lies between them too. No request failed in either.

| The longest wait in each run, s | Before | After |
|---|---|---|
| The silent node's two awake stacks | **11.3, 14.0,** 6.9 | 4.6, 5.8, 4.0 |
| Its two sleepers | 5.0, 1.1, 3.2 | **5.2,** 0.7, 1.2 |
| The stolen survivor's two sleepers | 3.4, 4.4, 1.0 | 4.3, 1.3, 4.9 |

An earlier pair met real steal of 1.8 and 1.4. The awake stacks took over 30 s before and 3.6 after, and the sleepers over 30 and 6.1.

**Left.** The sleepers are not clearly better. With one holder silent there is no choice, and the other may be the stolen one. On the calm one each commit still waits for the stolen one: a claim took 1 s. Either would explain the 2.9 s.
With four times the traffic the survivors were simply full, before these changes and after most of them: requests failed after 30 s, and in one run of the older code claims timed out for over a minute.

**Tests.** `stolen_test.go` in `internal/lab/sim`, `TestStealIsNoReasonToBlameTheDiskAndRefuse`, `TestNoRequestWaitsForANodeThatIsListedAsDown` and `TestAnEntryConnectsToAnUnexpectedHomeDuringTheWake`.
