# A variable named `PWD`, `IFS` or `PPID` reaches the app with the shell's value.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** `PWD=secret` in `.env` is listed, and the server sees `/app`.

**Cause.** `/bin/sh` runs each line of a Procfile, and sets these as it starts.

**First fix.** Those names and `OPTIND` are refused. An app whose `.env` was written by `env` must remove a line. One that has such a variable already keeps running.

**Test.** `TestAVariableThatTheShellWouldReplaceIsRefused`.
