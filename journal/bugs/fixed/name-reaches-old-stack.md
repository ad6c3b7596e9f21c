# Two databases could take writes under one name, and a name's next owner could read the last one's data.

Status: fixed. Rank A6.

Found at `5369cf9` by two testers, both models: `cluster/lost_app_returns.py`, `cluster/lost_name_splits_app.py`, `cluster/lost_app_blocks_drain.py`
and `tenants/reused_name_reaches_old_app.py`. Two more paths came from reading: a stall that counted as a loss, and the former owner's token.

**How it showed.** After `destroy --lost` and a new deploy, the old stack came back, through `recover --all` or just because its two nodes restarted. Nodes that had
served it went on doing so, and the new owner's token read its variables and rows. If it did not come back, its last replica kept a drain from ever ending.
A shard that was recovered from an old copy lost a name; the manual said to deploy again, which made a second, empty database.

**Cause.** A node keeps name → stack for ever, and asks again only when the stack does not answer. That is sound only if a stack is dead before its name
passes on. `destroy --lost` and the recovery of a shard both broke that.

**Fix.**
- Every verb gets its stack from the shard's quorum, once, and acts on no other.
- `destroy --lost` publishes a row in gossip, kept for ever, before it frees the name. A node that has the row routes nothing to that stack, deletes its replica and
  leaves it out of `recover`. A node that starts fetches its neighbours' rows before it serves. This deletes only what the user confirmed the deletion of.
- It takes no silence for a loss. The missing nodes must be listed as down, and for a limited token they must have been removed.
- A kept name carries its shard's *era*, a counter that such a row or a change of the shard's members raises. Then the name is read again.
- `recover` ends by looking for stacks that the directory does not name, and gives each its name back. It looks at the directory first and at the stack's quorum second, so a stack
  that is being destroyed is never taken for one. If another stack has the name, both are kept, and `recover` fails and says so. `--list` shows them, so an interrupted recovery can be finished.
- A name has numbered tenures, and a destroy ends one. A token records the tenure of each of its names, and an app that of the token that made it, or the newest if the operator did.

**Considered and dropped.** A lease on every name, as domains have, would put a quorum read into every wake and stop healthy apps when a shard lacks its quorum.
Demanding `remove` before every `destroy --lost` is safe too, but makes the operator give up whole nodes for one app. Having each replica claim its name again
by itself lets one that missed a destroy bring the name back.

**What remains.** Two replicas that are cut off together serve the old app to their own clients until news reaches them, as two removed nodes would.
A node of `5369cf9` passes the row on, and acts on it once it is upgraded.

**Cost.** Verbs that name an app need its shard's quorum, and take one more round trip. A start can take a second longer. `recover` looks up every app.
After the operator destroys an app and deploys it again, its tokens must be made again. The directory keeps one small key for each name that was ever destroyed.

**Tests.** `TestAnAbandonedStackDoesNotReturnWithItsQuorum`, `TestAStackGetsItsLostNameBackUnlessAnotherHasIt`, `TestANamesEraEndsWhenItsShardGetsNewMembers`,
`TestAKeptNameEndsWithItsEra`, `TestSilenceIsNoLoss`, and "a former owner" in `TestALimitedTokenKeepsToWhatIsItsOwn`.

**The scripts now.** `lost_name_splits_app` ends in "cannot tell": it needs `recover` to lose a name, and `recover` now gives each one back.
