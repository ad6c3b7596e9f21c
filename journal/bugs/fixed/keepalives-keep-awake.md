# Idle apps with heartbeats or telemetry never fell asleep

Status: fixed. Rank C7. It was never released.

**Found by** a tester of the proxy's fixes, a model, with a survey of fourteen idle apps. At `5369cf9` each slept within 12 s.

**How it showed.** Three stayed awake for good: one posted telemetry to a host that was down, one made a new connection for each heartbeat, and one had a feed of events beside its telemetry.

**Cause.** [The fix for cut calls](../fixed/outbound-call-looks-idle.md) gave doubt a budget, with three ways round it. A dial was always work, and the node's 15 s dials overlapped.
A new connection was exempt for its first minute. And any late message renewed the budget of all connections.

**Fix.** The gateway remembers each destination (`host/egress/server.go`). A dial to one whose last dial failed is only doubt. A connection is new only if its destination has not been called for two minutes.
A late answer renews doubt about its own server alone.

**Cost.** A background loop that talks to one server quickly and then waits on it, with no request to the app for a minute, is covered only once that server has given one late answer.
A host whose address changes at each lookup still looks new each time.

**Tests.** `TestTriesAtAServerThatIsDownAreOnlyInDoubt`, `TestOnlyTheFirstCallsToAServerAreNew` and `TestALateAnswerRenewsDoubtOnlyAboutItsServer`.
