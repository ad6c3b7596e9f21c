# Woken threads are led in on one core

Topic: Saving and waking processes. While the tracer leads a woken process's threads back into their program, they all stay on its core. With steal that halves the time. Stands: yes.

**Problem.** A wake's `timers` took 14 ms on separate machines, where the timers' own work is 1 or 2. We had put the rest down to faults. Spans inside a node showed that much of it comes before any of the program's code runs.
Each thread is woken three times by [the usher](../../internal/engine/capture/usher.go): to take its last steps, to stop, and to enter a call. The scheduler gives each an idle core, and the tracer waits for the last of them.
That is 1 ms on a calm machine. A busy host takes milliseconds to run a halted core, and we saw 10 to 64 ms. Redis, each generation of the app and PostgreSQL pay it partly in turn.

| Option | Verdict |
|---|---|
| Stop the threads while the working set is still being read | Registering a restartable sequence writes to the thread's memory, and a whole load shows zeros until it is done. Not built |
| A seccomp rule that stops a thread as it parks | One round in place of three, but a thread whose call the kernel is to repeat must stop on its way to a signal. Not built |
| **Keep the tracer and the threads on one core** | Chosen. Each gets its own processors back while it is stopped. A tree of over 64 threads is left to spread |

**Own gain.** Medians in ms, with the rule off and on in turns. Three nodes shared four virtual cores. "Leading" is the sum over all three parts.

| | Calm, 16 wakes a side: Node | Python | Go | 40% steal, 12 a side: Node | Python | Go |
|---|---|---|---|---|---|---|
| Leading | 6.7 → 3.9 | 8.1 → 8.4 | 6.8 → 4.6 | 34 → 11 | 31 → 21 | 28 → 13 |
| The app's `timers` | 2.9 → 2.2 | 5.1 → 5.0 | 3.7 → 1.3 | 15 → 7 | 17 → 12 | 10 → 4 |
| Redis's | 4.9 → 4.6 | 6.4 → 3.9 | 4.6 → 2.8 | 22 → 8 | 12 → 12 | 15 → 12 |
| The request is held for | 29 → 30 | 33 → 32 | 30 → 30 | 106 → 85 | 99 → 108 | 108 → 102 |
| … on average | | | | 128 → 89 | 125 → 108 | 109 → 99 |

So it shows in the whole only with steal. `TestSettingsAreKept` compares the threads' processors before and after a sleep.
