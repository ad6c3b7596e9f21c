# A drain or a stop fails a deploy that is still building after 10 s, though deploys are to get 30 s.

Status: open. Rank C.

**Found by** the tester of everyday verbs, a model, with a build of 18 s. `5369cf9` has it too.

**How it shows.** The build runs to its end, and the deploy then fails with "the stack was stopped on this node". The old release goes on serving, and the deploy can be repeated. A new app stays at `v0`.

**Cause,** from reading. A release command is a guest of the stack's instance, and a sleep waits for guests. A build has a sandbox of its own, so it gets only the 10 s of an open request.

**No fix was built.** An eviction could wait for the deploy before it begins to vacate. But the two waits would then add up, and eat into the half of a stop's grace that is kept for saving caches.

**Test.** `test/known/cluster/drain_cuts_build.py`, expected to fail.
