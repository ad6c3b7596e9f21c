# A drain or a stop fails a deploy that is still building after 10 s, though deploys are to get 30 s.

Status: fixed. Rank C.

**Found by** the tester of everyday verbs, a model, with a build of 18 s. `5369cf9` has it too.

**How it shows.** The build runs to its end, and the deploy then fails with "the stack was stopped on this node". The old release goes on serving, and the deploy can be repeated. A new app stays at `v0`.

**Cause,** from reading. A release command is a guest of the stack's instance, and a sleep waits for guests. A build has a sandbox of its own, so it gets only the 10 s of an open request.

**Fix.** The turnstile counts verbs, and an eviction spares them until their grace is over. That runs beside the requests' time. Waiting for the deploy before vacating was turned down, since the two waits would add up.

**Tests.** `TestAPlannedStopGivesABuildTheTimeOfACommand`, and `TestPlannedSteps`.
