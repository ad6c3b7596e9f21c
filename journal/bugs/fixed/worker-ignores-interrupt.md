# Workers start with SIGINT and SIGQUIT ignored, so these do nothing to one that sets no handler itself.

Status: fixed. Rank C.

**Found by** the tester of the everyday verbs, a model. `5369cf9` has it too. Tidewell stops workers with SIGTERM, which works.

**Cause.** `host/service/workers.sh` starts them with `&`, and a shell without job control ignores the two signals in such a command.

**What was tried.** `trap - INT QUIT` in the subshell changes nothing in Debian's dash. `env --default-signal` was not used, since only GNU's `env` has it and an image may have another.

**Fix.** No `&`. The supervisor is a pipeline in the foreground of a subshell, and the pipeline's last command ends that subshell with SIGPIPE, which no shell reports.

**Test.** `TestAWorkerIgnoresNoSignal` in `internal/host`.
