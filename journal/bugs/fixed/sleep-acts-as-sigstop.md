# A loop makes up its ticks, a timeout overtakes its answer, and a copy between files comes back short.

Status: closed. Rank B.

**Found by** testers of [the clocks](../../runs/breaking-clocks.md) and [the engine](../../runs/breaking-engine.md), who are models.

**Closed**, since plain Linux does each to a program that gets `SIGSTOP` and `SIGCONT`. Each test has such a program, which is never traced.

| After a sleep or a freeze | Test |
|---|---|
| A loop that adds a period to its deadline runs once for each period missed | `TestALoopMakesUpItsTicksAsItDoesAfterSIGSTOP` |
| Node runs a timeout that has passed before it reads an answer that came in time, as with ioredis's `commandTimeout` | `TestATimeoutOvertakesAnAnswerAsItDoesAfterSIGSTOP` |
| `copy_file_range` and `sendfile` return a short count. `splice` moves at most a pipe's worth in any case | `TestSIGSTOPCutsACopyBetweenFilesShortToo` |
