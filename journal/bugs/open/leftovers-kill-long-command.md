# While one command runs on, the files that ended ones left in `/tmp` count against the commands' memory, and can get any of them killed.

Status: open. Rank C.

**Found by** a tester, a model, in two runs of two. It came with [sharing `/tmp`](../fixed/commands-have-own-tmp.md), and [the first repair](../fixed/commands-files-cost-memory.md) missed it. Under `--memory 256M`, five files of 60 MB got a long command killed that had written none. Beside a small one, `rm` was killed. The message does not name `/tmp`.

**Cause.** The files stay charged to the commands' cgroup, which `widenPool` renews only when no command runs. So it ends with the last of them.

**Not attempted,** for lack of time. A new cgroup for each command would lift the limit that they share. The limit could grow by what the ended ones left.

**During an upgrade** the tester also saw, once, such a file get the app itself killed at its wake. The room for those files is noted in a field of level 8, which a stack lacks until all its replicas are upgraded.

**Test.** `TestWhatEndedCommandsLeftInTmpKillsNoneWhileALongOneRuns`, expected to fail.
