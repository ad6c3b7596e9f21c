# No alert fired when every node, the quorum or the metrics token was gone.

Status: fixed. Rank C.

**Found by** two models, one with a real Prometheus.

**Cause.** Each rule needed a scrape. A limited token is confirmed by its shard's quorum, so even a surviving node gave none.

**Fix.** `TidewellUnseen` fires when half of a job's targets give no metrics. The job's name is the operator's choice, so the rule knows it by a name with "tidewell", by its last series, or by its own alert. Without the last it would resolve by itself after half an hour.
We did not let a node serve metrics to a token that it cannot confirm: that would allow on a missing answer.

Visits to a suspended app were counted as `refused`, and so could raise `TidewellRequestsRefused`. They now have the outcome `suspended` in the metrics.

**Test.** `TestAlertsFireWhenTheyShould`, with the tag `long` since it needs `promtool`.
