# A variable named `PWD`, `IFS` or `PPID` reaches the app with the shell's value.

Status: open. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** `PWD=secret` in `.env` is listed, and the server sees `/app`.

**Cause.** `/bin/sh` runs each line of a Procfile, and sets these as it starts.

**Why it is open.** Nothing was tried. Refusing these names, or passing them on, would stop apps whose `.env` was written by `env`, and which work since the shell corrects `PWD`.

**Test.** `TestAVariableWithAShellsNameReachesTheApp`.
