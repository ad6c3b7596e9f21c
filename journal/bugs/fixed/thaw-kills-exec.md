# A process with threads that called `exec` just as it was thawed was killed.

Status: fixed. Rank A.

**Found by** a developer, a model, when `TestAnExecBesideStoppedThreadsDoesNotHangTheFreeze` began to fail now and then.

**How it showed.** A program that keeps starting itself died of `SIGKILL` in 2 of 4,287 freezes. Once its `usleep` no longer started over at a thaw, that was 12 of 4,598. A survey or a cancelled sleep is such a thaw.

**Cause.** Frozen threads have `PTRACE_O_EXITKILL`, and are let go one by one. The first one's `exec` killed the others, which could then not be detached. The end of the tracing thread sent their process `SIGKILL`.
We first blamed the new wait for blocked threads, which was being tested.

**Fix.** A thaw clears that option on all threads before it lets any go.

**Cost.** One more request for each thread at a thaw.

**Test.** `TestAnExecDuringTheThawDoesNotKillItsProcess`. With a quarter of its rounds it failed 1 run of 3 before. The program above now survived 4,588 freezes.
