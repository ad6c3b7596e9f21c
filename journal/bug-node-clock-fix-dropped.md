# A `Procfile` line that contains `-permission` makes Node's `performance` clock fall behind at every sleep.

Status: open. Rank B10.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A worker named `sync-permissions.js` did this to the web server beside it.

**Cause,** from reading. `withRuntimeOptions` in `host/service/runtimes.go` searches all commands for a substring, where it means a flag.

**Test.** `jobs/script_name_drops_clock_fix.py` in `test/known`, expected to fail.
