# A new job of a Sidekiq behind a proxy can be frozen with no wake.

Status: open. Rank C.

**Cause.** Behind a proxy the node cannot tell whose connection waits, so another client that waits on a list [passes for an idle thread](../fixed/sidekiq-job-hidden.md) until Sidekiq's next heartbeat.
If that client is a worker of another queue, it now [keeps the stack awake](../../design/timed-work.md) itself. One in the server's process does not.

**Meanwhile.** An `awake-until` file holds sleep off.

**Tests.** `TestAnotherProcessDoesNotPassForAnIdleSidekiqThread` shows that such a client counts.
