# A chain of faults is served without sleeping

Topic: Speed under load. Most of a fault's time went into waking idle virtual processors. A worker now stays awake through a chain, on the core that takes the disk's interrupts.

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
