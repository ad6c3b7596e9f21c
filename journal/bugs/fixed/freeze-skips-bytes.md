# A blocked write that was frozen again just after a thaw or a wake could skip some of its bytes, and report them as written.

Status: fixed. Rank B5.

Found by the engine's fixer, a model, when the twin test failed once on a busy machine. It came with [a fix](../fixed/interrupted-calls.md), and is not in `5369cf9`.

**How it showed.** The reader of a pipe got 2,999,999 bytes of 3,000,000.

**Cause.** To repeat a call, the kernel puts its number back in RAX and steps back to its instruction. A stop that comes before the thread has left the kernel still shows the call as under way.
`engine/capture/transfer.go` took that number for a short count, and moved on by as many bytes: 1 for `write`, 44 for `send`. [Another fix](../fixed/ignored-signal-interrupts.md) made it likelier, since the kernel now repeats such calls at a wake too.

**Fix.** A thread whose RAX is its call's number, and whose next instruction is a system call, is left as it is. That could only harm a call which has moved exactly that many bytes and is followed at once by another
`syscall` instruction. Nothing else in a freeze reads a positive RAX as a result.

**Test.** `TestFreezesInQuickSuccessionLoseNoByteOfAWrite`. Without the fix it failed 6 runs of 10 on two processors, and 2 of 20 on 32. It is now the `write` case of `TestNoThreadIsStoppedInsideATransfer`.

That test went with the finisher. `TestNoThreadIsStoppedInsideATransfer` stands in, [with as many tries](../../runs/replaced-tests.md).
