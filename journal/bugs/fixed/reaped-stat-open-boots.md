# An app boots after its next sleep if it holds open one of a reaped child's rarer files in `/proc`, such as `mountinfo`.

Status: fixed. Rank C6.

**Found by** a tester of the engine's fixes, a model, in an app with psutil. That case came with [the fix for start times](../fixed/child-start-time.md).

**How it showed.** The app held the `stat` of a child that it had reaped. It slept by a clean stop, and `status` said that an open file in `/proc` belonged to a process that had ended. Its data was whole.
An app without Java or psutil slept, and its wake failed, unless the rebuild's own builder happened to have that pid.

**Cause.** A wake opens each file again by its path, and a reaped process has none.

**Fix.** That accident is now the rule. A save marks an open `stat`, `statm` or `status` whose process is gone. The builder opens its own file in that place, and the wake waits until the builder has been reaped.
A read then fails with `ESRCH`, as it did before the sleep.

**What it could harm.** The file of a live process, taken for a dead one's. The mark is set only if a read through a second description gives `ESRCH`, and the test holds both kinds.
The offset is not kept, since the builder's text would fill the kernel's buffer: a read that would have found the end of the file fails with `ESRCH` too. Such an image has the newer format, as `5369cf9` would give each process its own file.

Twelve more files followed, such as `cmdline`, `environ`, `maps` and `io`. We had feared a rule for each, and reads of a live process's memory at a save. Neither was needed: opening them again, or reading no bytes,
gives `ESRCH`, and the builder's own file then fails or ends just as the child's did.

With any other open, or a zombie's `io`, the wake still failed. The lists of mounts are the same for the whole sandbox, so the builder's now serve for those too.
The rest, such as `auxv`, would tell of the builder. For them the save waits, and then the part sleeps by a clean stop that names the file.

**Tests.** `TestAnOpenFileOfAReapedProcessStillSaysThatItIsGone` and `TestEachKindOfOpenFileOfAReapedProcessReadsAsBeforeTheSleep`. The find was `reaped_stat_open_boots`.
`TestStateSurvivesSleeps` has `mounts_of_a_reaped_child`, and `TestPassingStateIsBusy` the rest.
