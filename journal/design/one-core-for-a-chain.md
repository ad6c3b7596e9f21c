# A faulting thread goes on on its worker's core

Topic: Speed under load. A thread that is woken on a halted virtual processor waits for the host at every fault. It is now woken where its page was copied, which takes a third off a page load on a busy host, and little on a calm one.

The move to the disk's core [has since gone](bytes-before-the-interrupt.md).

## The problem

[On separate machines](../runs/fleet-share-on-machines.md) the late wakes were chains of faults on hosts that were short of processors. [The pager's worker stayed awake](chains-without-sleeping.md), but the app's own core halted at every fault.
Steal shows only on such machines, so the question for six of them was: does a chain bear steal better if that core is kept awake, or if the thread is woken on the worker's core?

They had 8 cores of AMD EPYC, Linux 7.3, and a disk whose interrupts come to the last core. A wake is six requests at once on new routes, to a heap of 1 GB. The variants took turns, wake by wake.
Wakes are sorted by the steal of their round or half minute, over its work: *calm* is under 0.15, and *busy* over 0.6. No answer was wrong. Times are in ms.

## The options

Node and Python, whose chains are on one thread. `c22ee340` has the switches, a log of every fault, and `exp/six.sh`.

| | Calm, 100 wakes: mean | CPU | Halts | IPIs | Some steal, 20 wakes: mean | p90 |
|---|---|---|---|---|---|---|
| Before | 339 | 713 | 3,643 | 3,114 | 493 | 863 |
| Spinning, whatever the pressure and the reads' mean | 329 | 692 | 3,509 | 3,045 | 443 | 692 |
| … for up to 3 ms, with hardly a rest | 326 | 750 | 3,249 | 2,914 | 462 | 779 |
| … and an idle-class spinner on the app's core | 320 | 931 | 2,712 | 3,013 | 413 | 555 |
| **The second row, with the thread woken on the disk's core** | **314** | **655** | **2,259** | **1,856** | **368** | **427** |
| … spinning for up to 3 ms | 333 | 678 | 2,283 | 1,869 | 396 | 581 |
| … that, on any one core | 336 | 680 | 3,138 | 1,850 | 427 | 758 |

A second run gave 361, 328 and 329 when calm for the first, second and fifth rows, and 547, 449 and 369 with some steal (18 wakes each). Halts and IPIs are the whole machine's, for a wake of 1,400 faults.

## The design

| Rule | Why |
|---|---|
| A real-time worker copies the page without waking. It confines the thread to its own core, wakes it, and gives it its cores back, in about 6 µs. We call that an **escort** | The kernel would choose an idle core. The thread cannot run meanwhile, as the worker has the only core that it may use |
| After four faults in a row of one thread, the worker moves to the disk's core, and sleeps there until the next | The two take turns on a core that never halts. Spinning for the message, and resting from that, are gone |
| No escort after a window of 64 pages, or for zeros | The thread should go on beside the copying. A sweep is also recognised by its catching up |
| Waking a thread and arming the descriptor no longer hold the space's lock | Each can take an exit to the host, and six threads queued behind those |
| A worker spins for its read up to a pressure of 0.5, unless most reads are slow | The rules were 0.2, which two wakes reach, and the reads' mean, which a few stalls spoil. They ended the spinning where it gains most |
| A freeze pauses escorts, and so does [gathering a wake's threads](leading-in.md) | Both confine threads too, and would keep the affinity that they meet |

The kernel names the thread by its number in the sandbox. Translating that needs Linux 6.11, and before that nothing is escorted.

**Each part's gain,** with `1d5cc287`. Each row adds to the one above. Means on calm machines:

| | Go, 49 wakes | CPU | Node and Python, three stacks at once, 60 wakes | … with some steal, 24 |
|---|---|---|---|---|
| Before | 192 | 832 | 568 | 797 |
| Waking and arming outside the lock | 188 | 782 | 566 | 949 |
| Escorts in a chain of one thread | 187 | 762 | 543 | 894 |
| **Escorts for every thread** | 177 | 721 | 535 | 725 |
| Spinning whatever the pressure, and escorts after all windows | 185 | 736 | 515 | 724 |

The last column is within its noise from row to row. The rule about slow reads was not timed apart.

## As built

`b6cb9e53` and the commit before it took turns on the same six machines, with `85adb132` as the driver.

| p50, p90; over 500; CPU | Before | With escorts |
|---|---|---|
| Node and Python, calm | 339, 399; 9 of 368; 709 | 333, 377; 5 of 362; 669 |
| … some steal | 413, 812; 32 of 100; 832 | 372, 593; 20 of 105; 737 |
| … busy | 747, 1,205; 19 of 24; 1,098 | **511, 634**; 14 of 27; 893 |
| Go, calm | 221, 268; 0 of 184; 962 | 201, 260; **1** of 180; 854 |
| … some steal | 281, 657; 8 of 50; 1,049 | 242, 442; 3 of 54; 941 |
| … busy | 629, 937; 6 of 12; 1,557 | 470, **1,005**; 5 of 13; 1,269 |

So 74 of 738 were late, and now 48 of 741. **On a busy host half of such wakes are still late.**
A later run of the final code met calm hosts. Node and Python took 328 before and 329 now, and Go 218 and 203. Single requests took 106 and 105, and in Go 117 and 112, for 6 to 13% less CPU.
In it 3 of 144 calm wakes were late now, and none before. In both runs Node read its whole heap in seven wakes, five of them with escorts, and those took 0.8 to 1.4 s. All were among a stack's first six, so we take them for V8's collection after a boot: these stacks had no [rest](after-a-boot.md).

Other scenarios, in turn on those machines, show no clear change:

| | Before | With escorts |
|---|---|---|
| `sweep`, 256 MB: the median ratio of six runs | 1.68, 1.97, 0.85, 1.62, 1.47, 1.46 | 1.50, 1.58, **1.35**, 1.39, 0.76, 1.00 |
| … the worst | 2.54 | 2.30 |
| `slow-disk`, 512 MB: p50; p90 | 661, 524, 408; 2,167, 874, 910 | 537, **537, 538**; 912, **957, 1,340** |
| … runs with refused next requests | 2 of 3 | **3 of 3** |
| `small --quick`: p50; slowest | 288, 300, 204; 1,039, 875, 819 | **306**, 226, 202; 700, **888, 977** |

On two cores that are always busy, escorts neither gain nor cost. Four pairs of a shortened `small` ran side by side on a noisy machine, 192 wakes each. With escorts the mean was 270 and 15 were late, the slowest at 1,648 in a stall of the machine; without, 263 and 18, the slowest at 743.

**Storms give mixed evidence.** Of three pairs of `mixed-storm --quick`, the host spoiled four runs. The two worst were those with escorts, at a p50 of 313 and 405 with 35 and 57 s of steal in a storm, and one refused 76 next requests. The spoiled ones without had 229 and 93, with 19 and 8 s.
The two calm runs had different seeds: p50 72 and p99 204 before, and 82 and 221 with escorts, on a slower disk.
So we switched escorts and the higher pressure on and off every 2.7 s within one run of smaller storms, on four cores of a machine with much steal. On, 172 wakes had a p50 of 211 and a p90 of 525, and 19 were late. Off, 150 had 246 and 652, and 23 were late.

## What an app can see

Another thread that asks for this one's affinity during an escort sees one core, and one that sets it just then can lose that. The thread itself sees it only if something else has woken it, as a signal does.
The worker notices such a **slip** by having lost its core. It then gives the tasks that were made meanwhile their maker's cores, until none is left. The wake's own threads are spared: [both rules came later](../runs/breaking-pool-and-head-start.md).

**A wrong guess:** that slips need a signal. There were two in a wake. Where two threads fault on one page, each one's worker woke the other's thread. A program that asks for its affinity after every fault (`38e587a2`) saw one core:

| | Threads on their own pages | Pairs on the same pages |
|---|---|---|
| At first | 0 of 125,966 escorts | 191 of 52,596 |
| Only the worker that filled the page escorts | 0 of 125,959 | 65 of 50,391 |
| … and other wake-ups at that page wait for it | 0 of 126,122 | 0 of 50,545 |

No test holds that figure, since a busy host can still cause a slip.

## What a chain is made of

Of Node's 1,400 faults, 1,200 are the requests' records, one read each. A quarter of those read two pages, and hardly any record takes two faults. About 100 are on the skeleton, and 60 on pages that were read already. So no working set would take more than a tenth off.

| µs a fault on a calm machine, mean | Floor | Now |
|---|---|---|
| Before the read | 2 | 14 |
| The read, of which 13 tell the disk and 8 are the kernel's | 64, as the probe has it | 100, and 83 at the median |
| Checking, copying, escorting | 8 | 31 |
| Until the next fault, with the app's own work | 35 | 40 to 57 |

A profile shows no step of the pager's over 7 µs. The checksum, the policy's counts and the copy each take 4 or less, and new memory 1.

## What failed, and what is left

| Idea | Result |
|---|---|
| Spinning through stalls; keeping the app's core awake | In the first table. The second costs 220 ms of CPU, for a smaller gain |
| Not arming the descriptor during a chain | It spares about 2 µs, and one slow read would hold up the other threads. The experiments had it; it was left out |
| An idle-class worker, which needs no affinity | It keeps a thread on its core, but cannot bring it to the disk's. Not built again |
| No windows at all for a full disk that is not capped | Beside another program's large reads the rule never applied, and 48 and 50 wakes showed no difference. A disk may stream fast and still lack requests. So only a large heap's records lose their windows there, by reckoning and not by measurement |
| For `small`: no whole loads (`38e587a2`) | Two pairs: p50 202 and 249 as it is, 248 and 223 without, for the same bytes and CPU |
| For `small`: faults priced at a third, so that less is guessed (`877e2f0e`) | Two pairs: 57 MB read in place of 85, the same CPU, and a p50 of 174 and 169 against 151 and 166 |

On a busy host, stalls of over 1 ms are now a fifth to a half of a chain. The disk's own thread in the host must still be woken for every read, and Go takes a worker off its core every 10 ms.

**Tests.** Those of `pager/escort_test.go`, `TestAChainOfFaultsKeepsItsWorkerUnlessProcessorsAreShort`, `TestASpinnerGivesUpOnASlowDiskButNotForStalls` and `TestAFullDiskGivesRecordsWindowsOnlyIfItIsCapped`.
