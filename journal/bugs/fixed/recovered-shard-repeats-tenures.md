# After a shard's recovery, a token of a name's earlier owner worked on the next owner's app.

Status: fixed. Rank A.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** The survivor had missed that a name changed hands. The new app got its name back from `recover`, or was deployed afterwards, and the old token fitted it.

**Cause.** The shard counted the name's [tenures](name-reaches-old-stack.md) on from the last that it knew. Only one that was [made again](shard-lost.md) leapt.

**Fix.** The next tenure is never below the leap that the shard's log has made, which the quorum's own answer gives. An app that gets its name back takes the one after that, since a token may have been made for the free name meanwhile.

**Cost.** Such an app needs new limited tokens, and `recover` says so. A token that was made for a free name before the recovery fits only an app that it deploys itself. Numbers that were given twice before the upgrade stay so.

**Test.** `TestARecoveredShardGivesNoTenureTwice` in `internal/cluster`.
