# The workers' supervisor depended on the app's `PATH`, and overwrote some of its variables

Status: fixed. Rank C.

**Found by** the tester of the everyday verbs, a model: `verbs4/worker_follows_path.py`. `5369cf9` has it.

**How it showed.** With a `PATH` that lacked `/usr/bin`, a failing worker started 4,900 times in 10 s, and `status` said "starting" of one that ran.
Workers also got the supervisor's values in variables named `status`, `pause`, `record`, `restarts`, `began` or `ran`.

**Cause.** `host/service/workers.sh` runs in the app's environment, and took `sleep`, `date` and `mkdir` from it.

**Fix.** It also looks for these in `/usr/bin` and `/bin`, and its variables begin with `tidewell_`.

**What it could harm.** `command -p` would have broken an image that has these programs elsewhere, so the app's `PATH` still comes first. The test checks that a worker's own `PATH` is unchanged.

**Test.** `TestWorkersAreSupervisedWhateverTheAppsVariables` in `internal/host`.
