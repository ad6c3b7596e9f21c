# After a wake, a signal can make a few rare memory calls, such as `mremap` with `MREMAP_DONTUNMAP`, fail with `EINTR`.

Status: fixed. Rank B9.

Noted by the developers, who are models. It is part of known bug 13.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, `mremap` on shared memory failed with `EINTR`, which it never does without a sleep.

**Cause.** A seccomp filter holds the calls that the pager cannot follow, and a signal ends a held call until the node has received it. The filter knows only addresses, so with many
shared mappings it also held calls on the ordinary memory between them.

**Fix.** The shared memory of an app and of Redis is loaded before they run, and no call on it is held. PostgreSQL's stays lazy: it makes none of those calls.

**Cost.** A wake reads all of an app's shared anonymous memory and large memfds, such as PHP's opcode cache. With 600 MiB a tester measured wakes of 0.5 to 1.0 s, against 0.02 s before.

**What that left.** `MREMAP_DONTUNMAP`, `SHM_REMAP` and guard regions are held everywhere, and `mremap` on V8's heap. The pager would give wrong pages without that, and only loading
every process whole would avoid it. No other way to hold a call [is safe from signals](../../design/following-memory.md).
Letting `MREMAP_DONTUNMAP` through was tried there, and gave wrong pages in 36 runs of 36. A sleep cannot see beforehand that a program will make such a call.

**A fix that we built and dropped.** We held `MREMAP_DONTUNMAP` only on the addresses that the image stores. The script passed, since its page is new. With a page from before the sleep 1,416 calls of 5,000 still failed.
And an ordinary `mremap` takes markers to addresses that the filter does not know: two programs whose six threads then moved them on with that flag both died, and both are right with the hold.
Loading each range as it moves would mend only the second. Linux 7.3 has no flag that repeats a held call after a handler.

**The whole fix.** No hold is safe, so these calls are refused. `MREMAP_DONTUNMAP` and `SHM_REMAP` give `EINVAL` from the boot on, as the first does before Linux 5.7, so a program that asks once chooses its fallback.
On V8's heap and PostgreSQL's buffers, whose owners make none of them, the others give `ENOMEM`, upon which `realloc` copies. The pager's code for held calls is gone. [Syncs are still held](../open/held-sync-interrupted.md).

**Tests.** `TestCallsThatCannotBeFollowedFailAlikeUnderSignalsAndChangeNothing`, `TestNoSignalFailsACallOnSharedMemoryThatWasLoadedFirst`, and two rows in `host/isolation_test.go`.
