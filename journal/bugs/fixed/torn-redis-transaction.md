# One kill made a durable Redis drop every later write, or apply half of a transaction

Status: fixed. Rank A.

**Found by** a tester, a model, on three nodes.

**How it showed.** A node was killed while Redis appended a transaction. The app booted elsewhere and had 100 writes acknowledged, which were gone after the next boot. If it ran another transaction meanwhile, that boot applied the first half of the torn one.

**Cause.** A volume commits one `write` in pieces. Redis cuts a torn file back to the last whole command, which leaves the `MULTI` open, and appends behind it.

**Fix.** Before each boot from the file, the node takes unfinished transactions out of it, and keeps what `62b2aab3` has appended behind them. See [the design](../../design/mending-the-redis-file.md).

**Cost.** A boot reads what was appended since the last rewrite twice. This was not timed.

**Test.** `TestACutAtAnyByteLeavesWholeTransactionsAndKeepsLaterWrites` in `internal/host/aof`, and `TestATornTransactionCostsNoLaterWrite` in `internal/host`.
