# Beside any short disk, a destroy in an outage deleted the app's bill.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** With two of five nodes away and 200 MiB free on a third, two or three of 32 accounts went from ten requests to none.

**Cause.** So that full disks can be emptied, the operator's destroy went on after any failure to close the book, if any node of the cluster was short. An expiry counted as the operator.

**Fix.** The data goes first only if the two shards that the book needs each have a quorum that is up, and one has none with room. The book is then owed, not dropped: it is closed after the deletion has made room, and before the name is freed. An expiry always waits for the account.

**Left.** If the directory takes nothing for a minute after that deletion, or the node dies, the figures are only in the node's log. The destroy then fails and says so.

**Tests.** `TestABookIsOwedOnlyIfItsOwnShardsLackNothingButRoom`.
