# Trying to break the engine's fixes

Topic: Tests and measurements. A second reader found a short write, a hang of the whole node and two kinds of needless clean stop in the new freeze.

The tester, a model, wrote none of the fixes. The machine had 32 vCPUs and a load of 60 to 115.

## What broke

| Input | Result | Cause, and the fix |
|---|---|---|
| A thread that reads the clock, then writes 128 KiB | A short write, in 3 runs of 3 | A thread that had stopped in the vDSO was let run, and stopped again with no look. It is now detached and looked at again |
| A process with threads calls `exec` | The freeze hung for good, as at `193cba1`. Now all goroutines hung with it | The `exec` waits until traced threads are reaped, and `PTRACE_SEIZE` for the `exec`. A second thread now reaps. That alone did not help: the seize was a raw call, so Go's next collection stopped the reaper too |
| Eight threads write 1 MiB to files, on two processors beside 15 spinners | A clean stop; `193cba1` saved an image | Any runnable thread in `write` counted as a transfer. Its stack now tells a file from a stream, and it is waited for longer |
| A child prints 200 kB at a time to a parent that reads at once | The same | Parents stop first, so the pipe filled. The next try now begins with the writer |
| A thread sets its processors every 200 µs | 34 and 12 choices undone in 5,000 freezes | The mask was read long before the hold. Now 0 and 0, but one in another 1,500: Linux cannot exchange a mask in one step |
| `/proc/TID/stat` | A new start time at each wake | Now covered |
| `SO_PEERCRED` after the listener was closed, unlinked or replaced | The wrong pid | [A passing listener](../design/peer-pids-and-inodes.md) |

Each has a test. Fixed later: [a throttled crowd](../bugs/fixed/throttled-crowd-cannot-sleep.md).

## What held

Four sleeps each, all from images, also on the starved node: `pgbench` with 40 clients, 20 Redis clients, 60 threads on `/data`, shell pipelines, and `dd` from `/dev/urandom`.
The first two also kept their images through a restart and a drain, and on a node without `CAP_SYS_NICE`; short writes were not counted there.
Start times that were read by a child, by a relative path, through `self/root` or of a zombie lasted through sleeps and a move. So did a thread's own processors, and `mremap` and `MADV_REMOVE` worked on an app's shared memory.

## What stays a limit

- That restless thread still saw itself on one processor in 3 or 4 of 5,000 freezes. Without the hold, writes would be cut instead.
- `copy_file_range` is cut short, as by `SIGSTOP`. Its callers loop, and waiting for it would turn a large `cp` into a clean stop.
- A relative `FUTEX_WAIT` ends early. Repeating it whole would make Go's timers late.
- Each stack's overlays give `/app` and `/usr` a new device number at every wake, where `193cba1` kept it on one node. Inode numbers stay, and an open SQLite file in `/app` still reads. No mount option chooses the device.
- Inode numbers, and `EINTR` from `syncfs`. One untried way for that: keep a hidden inode dirty, whose writeback `syncfs` should wait for.
- By the code, a node beyond Linux's 128 fanotify groups warns and covers every start time. That is slower, and right.

## The changed tests

| Test | Verdict |
|---|---|
| The twins' atomic writes | Right: their old writers must now be refused, and the full pipes and sockets are still saved. The refusals have ten cases where the twin had seven |
| The pager's twin and `lazyfree.c` | They drop calls that are refused. The unmarked mode also drops moves of marked memory beside lazy shared memory |
| Refused calls, start times, blocked transfers | Each fails with its fix taken out |
| `TestPassingStateIsBusy`, `stat_reads_escape_cpus.py` | As strict as before |
| The twin that gets `SIGSTOP`; the two limits of lazy memory | They pin what was decided, and have no fix to take out |
| `TestHeldCallsAreServedWhileTheNodeGetsSignals` | With the retry of an interrupted answer taken out, it passed 3 times of 3 here, and so did its old form |
