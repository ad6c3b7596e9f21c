# A rewrite of Redis's file dropped pending entries of streams

Status: fixed. Rank A.

**Found by** a model that read Redis's source, and shown by a tester, a model, on three nodes.

**How it showed.** 50 messages were delivered and not acknowledged, and the stream was trimmed to 10. After a rewrite and a kill, 10 were pending.

**Cause.** The file was rewritten as commands, so that an earlier Redis could read it. No command makes a deleted message pending.

**Fix.** A rewrite makes a snapshot, as Redis does by default. A Redis in an image of `62b2aab3` goes on in the old way until it boots.

**Cost.** A node whose Redis has an earlier snapshot format cannot load the file, where before only a later command kept it from that. Nothing is lost by it.

**Test.** `TestARewriteKeepsThePendingEntriesOfDeletedMessages` in `internal/host`.
