# A thread that was half-way through a blocking write or receive at a sleep runs no C++ destructors if it is cancelled before that call ends.

Status: fixed. Rank B10.

**Found by** a developer, a model, who looked for more of what a tester had found in [an attempt at another bug](../fixed/pause-lifts-call-mask.md).
It came with [our fix for short transfers](../fixed/interrupted-calls.md): `69705a9` has it, and `5369cf9` does not.

**How it shows.** A thread holds a lock that unwinding would release, and waits in a `write` that has filled its pipe. After a sleep, `pthread_cancel` ends it and the lock stays held.
By reading, `pthread_exit` from a handler does the same, and an exception from a handler aborts the program. A survey does not cause it, as it waits for such a transfer.

**Cause.** The thread moves the rest from the finisher's page. That belongs to no loaded object, so an unwinder finds no tables for it and takes it for the end of the stack.

**No fix was built.** These were considered:

| Way | Why not |
|---|---|
| Register tables for the page | Each unwinder keeps its own list, which only a call into the program can change |
| Make the page look like a signal's return, which libgcc knows without tables | The waiting thread would have to stand at an `rt_sigreturn`, which discards the count |
| Repeat the call at the program's own instruction | Nothing would add the two counts |
| Block signals in the page | A cancellation would wait for a transfer that may never end |
| Wait with signals blocked, watch a `signalfd`, and return the count before a handler runs | It might work. It takes one of the program's descriptors, and needs a form of each transfer that does not block |

**Why the finisher stayed at first.** Without it every such transfer comes back short, and a program that trusts a blocking `write` drops the rest. This bug needs the same transfer, and then a cancellation within it.

**Fix.** The finisher is deleted, and [no thread is stopped inside a transfer](../../design/stopping-outside-transfers.md).

**Tests.** `TestNoThreadIsStoppedInsideATransfer`.
