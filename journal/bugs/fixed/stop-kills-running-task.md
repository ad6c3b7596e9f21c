# A stop killed the child that was doing a worker's job.

Status: fixed. Rank A.

**Found by** a model that tried public reports about other platforms. A `restart` during a Celery task of 12 s gave `WorkerLostError`, and the task was neither finished nor run again.

**Cause.** The stop was `kill(-1, SIGTERM)`, so that a server behind `sh` or `npm` would hear it.

| Option | Verdict |
|---|---|
| Signal the first process alone, as Docker does | A server behind a script never hears it |
| Also signal each orphan | Covers every wrapper that dies, with no list. A shell with a trap waits for its foreground command for ever |
| Also go down through shells and package managers | Chosen, with the orphans: `host/dismiss.go` |

`bundle` is not on the list, since `bundle exec` runs the program in its own process. A package manager with a child gets no signal itself, as it would pass a second one on.
A shell script that is itself the worker has its foreground command signalled: nothing tells it from a wrapper.

**Tests.** `TestAStopLeavesAProgramsChildrenToIt` and `TestWhomAStopSignals` in `internal/host`.

**Two signals.** A script whose trap passes the signal on gave its program a second one, which RQ or Node's `once` take as the order to drop the job. Signalling only such a shell would miss a trap that passes nothing on. So programs below a trap are paused for 250 ms, in which pending signals merge. A trap that takes longer still sends a second.
