# A fault is served unread while copies are under way

Topic: Memory. The kernel logs a thread's faults through a perf event, so a worker can serve one without reading a message. Under steal that halves the wait behind copies, or better. Stands: yes.

## The problem

A userfaultfd gives faults and events through one `read`, and reading an event lets its sender go on. A copy that has found a page pending, and enters the kernel only after that, brings a discarded page back.
So [every read waited for all copies](faults-without-convoys.md#the-spaces-lock). Lending priority cures a copier that the guest has displaced, but not one whose virtual processor is stolen. That wait was 12 ms of a wake when calm, and 42 to 58 under steal.

## What the kernel allows

From `fs/userfaultfd.c` of an old version, the patch that added `map_changing_lock`, and a recent `mm/userfaultfd.c`:

- `read` gives faults first. But a fault leaves the queue whenever its thread wakes, as for a signal.
- An event is completed before its message is copied out, so a buffer that cannot be written loses it. Only a fork stays queued, if no descriptor is free.
- `mmap_changing` makes copies fail from before an event is queued until its sender runs again.
- A copy reads its arguments, then takes `map_changing_lock` and checks that count, and then reads its source. If the source is not resident it drops the lock, reads the page and takes the lock again.
- Before that lock existed, a copy and the start of a `madvise` both held only the map's read lock. We support such kernels.

| Way | Verdict |
|---|---|
| Probe for events, then read | Unsafe: the fault can go and an event come between the two. Timed below, as the bound |
| Peek, by a bad buffer or `fdinfo`'s counts | The first consumes the event. The second is another probe |
| Spoil a stalled copy's arguments or descriptor, or signal it | It may have read them and not yet have the lock. Nothing shows where a stolen thread is |
| Make its source unreadable | The retry above may hold a page that it has read already. And the shoot-down may wait for the stolen core |
| Finish the stalled copy for it | A discard empties the page again, and the late copy then lands |
| Queue a fault of our own behind the app's, so that the next message must be a fault | Sound, but it needs a page that nobody fills, and a hand-over for each fault. Not built |
| Let the chain's worker make all copies while it waits for the disk | A wake's copies take 100 to 400 ms, and its reads 60 to 130. Not built |
| **Learn the address elsewhere, and read nothing** | Chosen |

## The design

A software perf event on one thread writes the address of each of its page faults to a ring, as the fault begins. A worker that is woken and meets copies looks there. If the last address is new, its page is pending and no event is unread,
it serves that page, and the wake-up removes the message. We call that a **glimpse**.

The rule that keeps memory right has not changed: messages are read only with no copy under way. A glimpse takes the shared lock like any load, so a wrong or stale one costs only a read. It relies on nothing in the list above.

| Rule | Why |
|---|---|
| A chain of one thread glimpses at once; threads side by side only once a copy has stalled for 300 µs | An unread fault keeps the descriptor ready, so glimpses are served one at a time |
| After 20 ms of glimpses, a message is read | Another thread's fault may be waiting |
| Only pending pages are glimpsed | The log also has the faults that the kernel serves itself, whose thread is running |
| A thread gets a log after 16 faults in a row, or one that met copies. It ends after a second, and a tree has up to 32 | Each takes two pages, and adds a sample to every fault of its thread |
| The node keeps one disabled event for good | The first and the last event patch the kernel's code on all cores |

Without perf events, and before Linux 6.11, which can translate a thread's number, faults wait as they did.

## Measured

One node on six cores of an Intel guest with Linux 7.3, whose disk four other loads shared. Node, Python and Go had 768 MB of random records, Node 384 MB of objects, and Python 384 MB of text. A wake is six requests of 200 fresh records each, about 1,200 faults, as in a first wake.
The variants took turns in a drawn order on the same stacks, and the pressure gauge was fixed at 0.1. Steal was emulated, at a quarter of each core. No answer was wrong. Brackets are 95% intervals of the median ratio.

| | Before | Glimpses | Unsafe probe |
|---|---|---|---|
| Steal, 55 wakes each: ms to get the messages, mean | 42 | 16 | 2 |
| … the heap of objects, 11 wakes | 119 | 29 | 3 |
| … the wake | | 0.93 (0.89 to 1.02), worse in 25 | 0.91 (0.85 to 0.95), worse in 16 |
| … an earlier run of 25: ms | 58 | 21 | 3 |
| Calm, 50 wakes each: ms | 12 | 8 | |
| … the wake | | 1.01 (0.90 to 1.15), worse in 25 | |
| Calm, another 40: the wake | | 0.94 (0.85 to 1.02), worse in 17 | |
| Two cores, three stacks within 0.4 s, 32 fresh records, 63 wakes: the wake | | 0.90 (0.85 to 1.06), worse in 26 | |

The removed wait is clear. Its effect on a whole wake is as large as expected under steal, but within the noise of that disk. Go, whose threads fault side by side, gained nothing: 212 ms before and 233 with glimpses, in 11 wakes each. [With the early reads](bytes-before-the-interrupt.md#measured) the gain is clear.

**What is left** under steal, in ms for the heap of objects: 4 to 7 for faults that get zeros, 4 for pending pages that no log showed, 1 to 4 for the bound of 20 ms, and 1 to 3 before the log is open. About 5 more fell outside those waits, probably with the worker's own core stolen.

**A wrong guess:** that a worker often waits although a copy has already ended the fault. Asking `poll` first spared 0.2 ms, and was left out.

## Tests

`TestAChainOfFaultsGoesOnBesideACopyThatHasStalled` fails without glimpses. `TestNoEventIsReadBesideACopyThatHasStalled` failed in 10 runs of 10 with the unsafe probe: 9 times by `madvise`, and 6 by `fork`. Its `mremap` never did.

`TestWhatIsCopiedInBesideDiscardsAndForksNeverComesBack` passed 5 of 5 with that probe, as the race is under a microsecond wide. The new test needed three things: a copy that stalls before entering the kernel, a worker that looks for messages without pause while signals hold it up, and a rest after each call, since the next unread event would keep the late copy out.
