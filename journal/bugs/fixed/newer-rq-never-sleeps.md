# An app with RQ 2.10 or later and a scheduler never slept.

Status: fixed. Rank C.

**Found by** a model that read RQ's source against ours.

**Cause.** Any unknown key kept the app awake, and each scheduler now has a hash. The count of jobs had a second rule, which minded only lists and sorted sets.

**Fix.** Both use that second rule. The keys of RQ 3.1 were read from its source and planted. No version after 2.4 was run.

**Also,** a panic in whatever parses a tenant's queues now keeps that app awake, and no longer ends the node. No input for one is known.

**Tests:** `TestOnlyRQsListsAndSortedSetsCanHideWork` in `internal/host`, and `TestAPanicOverWhatWasReadKeepsTheAppAwake` in `internal/host/queues`.
