# An app that has a worker, and a password on its Redis, never sleeps by itself.

Status: fixed. Rank C8.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/queues-misread.md), and is not in `5369cf9`.

**How it showed.** With `--idle 3s` it was awake after 40 s.

**Cause.** `host/agenda.go` takes queues that it cannot read for a running job, without a bound, since a sleep could strand a job. It read them as the default user, whom the app had given a password.

**Fix.** Redis boots with a second user, who can only read, and the node uses that. Sleeping in doubt, as `5369cf9` did, would strand jobs again.

**What it could harm.** A Redis that an earlier release booted lacks the user, and an app can delete it. The default user then reads, as before; with a password as well, the app stays awake until Redis next boots.
The user has a password, so that it opens nothing to a request that an app was tricked into making.

**Cost.** One more round trip for each read of the queues.

**Tests.** `TestTheQueuesAreReadThoughTheAppHasSetAPassword` and `TestQueuesThatWereNotReadCountAsWork`.
