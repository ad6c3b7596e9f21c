# A command of 128 KiB or more was accepted, and could not start.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** A `web:` line of 140 KB failed with "argument list too long".

**Cause.** Only the sum of all commands was bounded. Linux also bounds each argument.

**Fix.** Such a command is refused with its remedy, for `run` too. It still cannot be run. A `web:` line within 5 bytes of the limit can fail as before, since `exec` is put before it.

**Cost.** None.

**Test.** `TestACommandThatNoKernelStartsIsRefused`.
