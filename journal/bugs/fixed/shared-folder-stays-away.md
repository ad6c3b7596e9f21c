# A shared folder or file that was away at a wake stayed empty until the next sleep.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**How it showed.** A folder was removed, an app woke, and the folder was made again. The app went on finding it empty.

**Cause.** The stack's view was made without that mount, and the check of every 10 s asked only the mounts that it had whether they were stale.

**Fix.** A view notes what it lacks, and the check mounts that once the template has it again. It costs one more view, and no boot.

**Test.** `TestWhatIsSharedAndAwayAtAWakeShowsWhenItIsBack`.
