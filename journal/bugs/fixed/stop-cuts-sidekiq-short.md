# A deploy or restart lost a Sidekiq job if Sidekiq's timeout was raised, or it ran from the `web` line.

Status: fixed. Rank A.

**Found by** the model that made [the first fix](deploy-loses-job.md), which left these cases.

**How it showed.** With Sidekiq 6.4, a long job was gone after a deploy and after a restart with `-t 45`, and after a deploy with Sidekiq in the `web` line. It now runs again after 46, 47 and 27 s.

**Cause.** A stop had a fixed 10 or 35 s. Sidekiq puts its jobs back only at its own timeout, which a flag, a file or code may set.

**Fix.** After that time the stop goes on for as long as a process has Sidekiq's title. Sidekiq leaves by itself, so its timeout need not be known.

**Left.** The wait ends after 10 minutes, as Sidekiq may hang, and at the deadline of a node's stop, which would otherwise cost the whole stack its image.

**Cost.** A restart, a move, or a deploy that stops the current version first waits that long.

**Test.** `TestAStopWaitsForSidekiqUnlessTheStackMustLeave` in `internal/host`.
