# A cron line's command did not run, and nothing said so, while the app's server could not boot.

Status: fixed. Rank B.

**Found by** a tester, a model, with a backup command beside a server that failed at its start. `run` worked meanwhile.

**Cause.** Every due time was claimed with a request's pass, which needs the server.

**Fix.** A time with commands is claimed in their own visit. Paths of the same minute then try for the server for 5 minutes, as the replicas would have, and their failure is logged.

**Cost.** Those paths are claimed before they can be called, so a crash or a move in that time loses them.

**Test:** `TestACronCommandRunsWhileTheServerCannotBoot` in `test/e2e`, with the tag `long`, since it waits for a minute to begin.
