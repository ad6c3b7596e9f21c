# After a shard was recovered from an old copy, the archive undid a `destroy`.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** The shard named the destroyed app again. A restore brought it back, in place of the name's next app.

**Cause.** [An earlier fix](live-app-archived-as-destroyed.md) counted no app as destroyed that has its name.

**Fix.** That now holds only for a stack whose copy was destroyed. A stack's own destruction is final: it takes no domain from another, and tokens lose its name.

**Limit.** A domain that the recovered shard serves again is archived again.

**Test.** `TestAShardThatHasForgottenADestructionDoesNotUndoIt`.
