# A worker's running job was lost when the app's server exited.

Status: fixed. Rank A.

**Found by** a model that read the code.

**How it showed.** A server that exited took its workers with it by `SIGKILL`, so Sidekiq could not put its job back. So did a boot that failed, or that a deploy called off.

**Cause.** The stub killed its namespace at the exit of the main process.

**Fix.** If a version has workers, or runs Sidekiq, the rest outlive the server and leave as an old version does: by `SIGTERM`, with their time, while the next version boots beside them.

With Puma and Sidekiq the app answered again after 1.3 s, and the job, which used to be lost, ran again after 25 s.

**Left.** A kill for memory still ends all at once, as does an abandoned first deploy.

**Cost.** If the app has files in `/data` or a fixed port, the next boot waits for the workers, for up to 35 s.

**Tests.** `TestWorkersStopInOrderWhileTheSuccessorOfTheirServerAnswers` and `TestWorkersStopInOrderAfterAFailedBootAndTheAppIsTriedAgain` in `internal/host`.
