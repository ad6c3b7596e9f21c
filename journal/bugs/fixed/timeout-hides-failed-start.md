# `psql` on a PostgreSQL that could not start said only "context deadline exceeded".

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model. With an empty `PG_VERSION` it showed in 2 of 3 calls.

**Cause.** The search for a home tries again for a minute, and returned only its last error. That was the timeout, unless the minute ended between two tries.

**Fix.** A search that runs out of time adds the last reason that a replica gave. The node's "request failed" lines gain it too; visitors do not see it. The call still takes its minute.

**Test.** `TestASearchThatRunsOutOfTimeTellsWhyItsTriesFailed`.
