# A rewind to the point that a failed rewind had left brought old jobs back, unannounced.

Status: fixed. Rank B.

**Found by** the tester of the core, a model, by reading `a942fbd6`.

**Cause.** The way back is made, with the durable cache, before the rewind is decided. A search by time can find it.

**Fix.** Each rewind first takes the cache from the ways back that have the present version, since a rewind that succeeds makes a release. Doing so at any later point was rejected: one could come between a way back and its rewind.
After a deploy such a point cannot be told from a true way back. It then keeps its cache, and `rewind` now says whenever its target has one.

**Test.** `TestThePointOfAFailedRewindBringsNoCacheBack` in `internal/stack/ledger`.
