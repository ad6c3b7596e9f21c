# Visitors who left were counted as failures, and the first real failures were not seen.

Status: fixed. Rank B.

Found at `193cba1` by two testers, both models.

**How it showed.** Twenty visitors left a slow page of a healthy app, and `outcome="unknown"`, the series of 502 and 504, rose by twenty. And after a restart, five refusals gave one sample of 5, in which Prometheus sees no rise.

**Cause.** The entry counted the answer that it would have given. A series was made at its first event.

**Fix.** A request whose client has left, or has broken its upload off, counts as `abandoned`, also while it is held. That is decided before the answer is written, since any client may leave after it.
Leaving such requests uncounted would hide an app so slow that everyone gives up. All series start at zero.

**Tests.** `TestAClientThatLeavesIsNotCountedAsAFailure`, `TestSeriesExistBeforeTheirFirstEvent`.
