# A chain of faults is served without sleeping

Topic: Speed under load. Most of a fault's time went into waking idle virtual processors. A worker now stays awake through a chain, on the core that takes the disk's interrupts. Stands: the spinning for reads; [escorts](one-core-for-a-chain.md) have replaced that for messages, and [early reads](bytes-before-the-interrupt.md) the move to that core.

## The problem

The slowest wakes are 1,400 faults in a row on one thread, and 200 ms that the trace calls `running`. A profile shows what those are. The app's own work is 30 µs a record, and the kernel's entry into the fault 16. Copies on write, file pages and compiling are 1 or 2 µs each. The rest is the wait for a processor that has halted.

A fault wakes up to four of those: the worker's for the message, the one that takes the disk's interrupt, the worker's again, and the app's. The polling that we had spared none for sure, since the descriptor stayed armed and woke another worker all the same.

A small program did nothing but such faults, on a quiet AMD guest with Linux 6.18 and a virtual disk with one queue. Mean µs a fault:

| | The read alone | Sleeping workers | … that poll, as we did | Spinning | On the app's core |
|---|---|---|---|---|---|
| As it is | 94; 67 spinning | 226 | 199 | 130 | 98 |
| The interrupt's core is kept awake | 84; **47** spinning | 180 | 163 | **96** | 82 |
| Beside reads of 512 KB | 191; 123 spinning | 259 | | 214 | 197 |

[Earlier studies](records-and-streams.md#left) found under a tenth in this. One ran on an Intel guest, whose wake-ups are cheap, and the other in a storm, where the disk's queue hid it. A fleet's wakes are mostly alone on their node.

## The design

| Rule | Why |
|---|---|
| A worker that has served a message waits up to 150 µs for the next one of that process, with the descriptor disarmed, and up to 300 µs for its read | No other worker is woken, and its own core never halts |
| After eight in a row it moves to the disk's core, if one core takes nine tenths of the interrupts and the node may use it | That core is then awake too. A disk with a queue for each core needs no move |
| Only real-time workers do so, one for a process, on under half of the cores, and within the budgets of real time | A spinner that lost its core would keep faults waiting |
| Only while the pressure on the processors is under 0.2, and reads take under 300 µs | Else it takes a core that others want, or gains nothing |
| Every 2 ms it sleeps through one read | The kernel's threads that are bound to that core would starve |
| A thread that meets the space's lock spins for 30 µs before it sleeps | Go's six threads passed that lock on by wake-ups, at 140 µs a fault |

The read goes through the kernel's AIO, whose ring the worker watches. Any failure falls back on the usual read, and every page is checked as before.

## What each part gains

Six requests at once on new routes, to one stack at a time: 1,206 records. The variants took turns, wake by wake, on the same stacks. `dff5c6ea` and `e64f308d` have the switches, a log of every fault and `exp/six.sh`. No answer was wrong.

**Heaps of 2 GB** on that AMD guest, with a prototype of the spinning. Medians of 9 to 12 wakes in ms, and then processor time:

| | Node | Python | Go |
|---|---|---|---|
| Before | 517; 953 | 434; 766 | 280; 1,292 |
| [The skeleton side by side](skeleton-side-by-side.md), bought as for one request | 482; 828 | 443; 814 | 283; 1,193 |
| … and half as soon as now, as in the next three rows | 426; 781 | 405; 731 | 260; 1,138 |
| … spinning for the read | 377; 803 | 369; 844 | 272; 1,215 |
| … **and for the message** | **323; 694** | **327; 737** | 270; 1,201 |
| … on the app's own core instead | 325; 745 | 332; 737 | 284; 1,213 |
| Before, but the heap is streamed at once | 696; 2,235 | 720; 2,253 | 638; 2,543 |

**Heaps of 1 GB** on six separate machines with 8 cores, as built. Medians of 8 wakes on each of the three that had little steal:

| | Node | Python | Go |
|---|---|---|---|
| Sleeping workers, without polling | 385, 377, 505 | 452, 388, 505 | 270, 268, 289 |
| … spinning at the space's lock | 398, 383, 460 | 409, 371, 421 | 219, 207, 300 |
| … and through the chain | 348, 310, 387 | 339, 294, 393 | 253, 220, 232 |
| … **on the disk's core** | **303, 269, 336** | **295, 282, 377** | 205, 208, 294 |
| Processor time, first and last row | 572, 563, 728; 642, 614, 681 | 658, 585, 668; 675, 599, 774 | 1,013, 993, 1,013; 833, 887, 1,055 |

On the other three, the hosts took much more. Node and Python then took 370 to 1,080 ms as built, and 480 to 1,770 with sleeping workers; even their processor time doubled. Nothing here cures that. On the worst, two of Go's wakes were refused.

**In storms,** on the AMD guest with three nodes and one disk. Both sides are `08ae7e1d`, and so have the new skeleton. The one that spins also leaves half of the cores to the process, and always ran second, which may flatter it. The disk's core was not set aside for a node. No request was missed.

    tidelab bench mixed-storm --quick --wakes 92
    tidelab bench full-storm --quick --stacks 10 --hot-wakes 8 --wakes 20

| ms, three seeds | Sleeping workers | As built |
|---|---|---|
| Mixed, 92 wakes: p50 | 96, 85, 90 | **106**, 83, 76 |
| … p90; slowest | 199, 237, 158; 635, 773, 394 | 169, 189, 141; **676**, 432, 267 |
| … processor time a wake | 386, 419, 349 | 396, 426, 327 |
| Full-size, 27 wakes: p50 | 207, 170, 186 | 163, 141, **209** |
| … p90; slowest | 459, 272, 308; 595, 377, 351 | 299, **303, 324**; 347, 326, **620** |
| … next requests over 500 | 1, 17, 0 | 0, 0, **3** |
| … processor time a wake | 906, 950, 1,087 | 929, 864, 934 |

Over 500 ms were 6 wakes of 357 against 3, which is too few to show a gain. Spinning costs no processor time there.
In the wake of 620 ms another stack streamed 1.5 GB/s, and a fault's read took 500 to 1,100 µs. In that wake and the one of 595, the long queue also made records bring windows, by the rule for a full disk. Keeping that rule to [capped disks](capped-disks.md) is the next thing to try.

## The roofline

For Node with 1 GB on the second of those machines:

| | Floor | Before | Now |
|---|---|---|---|
| Faults in a row | 1,206 | 1,380, with the new skeleton | 1,370 |
| Before the read, µs | 2 | 14 | 11 |
| The read | 47 | 112 | 77 |
| Checking, copying, waking | 5 | 30 | 24 |
| Until the next fault, with the app's own work | 35 | 71 | 41 |
| The chain, ms | 107 | 313 | 210 |
| The wake, with about 60 ms for all else | 170 | 377 | 269 |

The floor's read is the small program's best, and its other rows are estimates. Bandwidth is no way out: 1 GB takes that disk 400 ms, and a fault beside the stream takes 550 µs. A storm adds the disk's queue.

## What failed, and what is left

| Idea | Result |
|---|---|
| Streaming at once when several requests wait (`dff5c6ea`) | Lost on every machine, stolen or not, for three times the processor time. Not run with 512 MB, where by the roofline it breaks even, and which is not the tail |
| Locks that lend their priority, for all that faults share (`707307a8`) | Go's threads no longer parked, and were no quicker. Three wakes at once took a quarter more processor time, as loads met the same locks |
| Loading the skeleton on all cores | A fault waits for each copy under way. With those locks, copiers that had lost their cores made Go's wake 690 ms, against 191 with three of six. So such loads now share half of the cores |
| Serving on the app's core too (`2b7e6a81`) | No better than spinning. Together with the disk's core it might spare another 15 µs. That needs the tenant's affinity, which it could see and pass on, or an idle-class thread, which another cgroup's does not always displace |
| Running ahead of a fault, to find the next | Not built. The next address depends on the length that the missing page holds |

Two sorts of a large heap's extents took 3 to 5 ms each inside a fault. One now runs during the rebuild, and the other only for a tree with several processes. A guest kernel that polls before it halts (`cpuidle-haltpoll`) should spare the app's wake-up too; we could not try one.

**Tests.** `TestAChainOfFaultsKeepsItsWorkerUnlessProcessorsAreShort`, `TestLoadsBesideAProcessLeaveItHalfOfTheCores`, and those of `urgent/spinner_test.go`.
