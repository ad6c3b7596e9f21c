# `recover` paired a survivor with a full node although another had room.

Status: fixed. Rank C.

Found by the tester of quorums, a model, as `recover_picks_full_partner`.

**How it showed.** `recover` never returned, and the app stayed down.

**Cause.** The choice did not look at room.

**Fix.** Cramped nodes are passed over, unless there is no other. A partner that fills up after the choice still holds the pair until it has room or is removed.

**Cost.** None.

**Test.** `TestARecoveryPairsWithACrampedNodeOnlyIfThereIsNoOther`.
