# A `Procfile` line that contains `-permission` makes Node's `performance` clock fall behind at every sleep.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A worker named `sync-permissions.js` did this to the web server beside it.

**Cause.** `withRuntimeOptions` in `host/service/runtimes.go` searches all commands for a substring, where it means a flag.

**Fix.** Only the flag itself counts, and only for the command that has it. A worker that differs from the server in this gets its own `NODE_OPTIONS`.

**Test.** `TestOnlyItsOwnPermissionFlagTakesNodesShimFromACommand`. The find was `script_name_drops_clock_fix`.
