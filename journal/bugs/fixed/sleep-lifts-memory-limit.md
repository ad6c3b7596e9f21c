# An app that sleeps and wakes can hold several times its memory limit.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** One process held over 600 MiB under 200M after its forks had exited. A leaking one reached 700 MiB under 128M.

**Cause.** The allowance for copied pages never shrank. Pages that were not loaded counted nowhere, and a save allowed five times the limit even without forks.

**Fix.** While there is an allowance, the copies are counted every 2 s, and it falls to what two counts in a row have needed: an exiting process takes a moment to free its pages.
Copies that a fork has inherited from a process that has since exited, or that were moved, still count, or the lower limit would kill it.
A save of a woken tree counts its blocks, each once, and refuses an eighth over the limit. The slack is for pages that the limit does not count, or would take back. The app then stops cleanly.

Between two sleeps an app can still have its limit in memory and as much again in its image. It cannot touch both.

**Tests.** `TestTheRoomForCopiesEndsWithTheForksThatHadThem` and `TestATreeThatHasOutgrownItsLimitOverSleepsIsNotSaved`. The finds were `memory_limit_lifted_by_wake` and `leak_outgrows_memory_in_sleep`.
