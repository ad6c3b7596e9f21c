# A restart could delete the current release from every replica.

Status: fixed. Rank A.

Found at `193cba1` by a tester, a model.

**How it showed.** All nodes died just after a deploy, and stayed down for over an hour. Once they were back, the app answered 503 for good.

**Cause.** The sweep at start went by the last checkpoint, and the release was only in the log.

**Fix.** It goes by the log too, and the time that a node was down is no grace. See [giving-up](../../design/giving-up.md).

**Tests.** `TestAReleaseThatIsOnlyInTheLogIsNeeded`, `TestTheTimeThatANodeWasDownIsNoGrace`.
