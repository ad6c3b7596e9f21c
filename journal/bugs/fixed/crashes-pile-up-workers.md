# Each crash of a server left another set of workers running.

Status: fixed. Rank C.

**Found by** a tester, a model, that tried the latest fixes. No release had it.

**How it showed.** After 25 crashes within one job's time, an app with `--memory 200M` had 26 workers and 2,678 MiB.

**Cause.** Since [workers outlive their server](server-exit-kills-workers.md), each boot added a version with its own memory limit, and nothing counted them.

**Fix.** While two such versions remain, a new server boots but its workers wait. While three remain, which takes a server that starts its own, the boot waits.

**Not chosen.** Killing the oldest loses its job. Always holding the boot turns three crashes into 35 s of 503.

**Cost.** Up to three times the memory limit until the jobs end, and new jobs wait meanwhile.

**Test.** `TestRepeatedCrashesDoNotPileUpWorkers` in `internal/host`.
