# A moved domain reached its old app, if that app had not been told of the move

Status: fixed. Rank B.

**Found by** a tester, a model, from two costs that [the design of the hints](../../design/directory-failures.md) had accepted. It was never released.

**Cause.** A hint is safe because a stack lists only its own domains. But the directory can give a domain out again without the stack's word, in three ways. [A fourth](earlier-node-removes-domain.md) takes an earlier release.

| How it showed, on real nodes in namespaces | `193cba1` | With the first hints | Fix | After it |
|---|---|---|---|---|
| Two replicas of seven nodes are cut off, `destroy --lost`, and the domain goes to another app | 503 on the cut side, 8 of 8 | The old app, 4 of 4, with no limit in time | An app with domains is not lost until its silent nodes are removed, as for `recover` | Refused, 4 of 4 |
| An entry is paused while a shard is recovered without the domain, which goes to another app | Refuses to recover while a node is silent | The old app, 2 of 19 | A hint is kept for a second, like a lease | The new app, 9 of 9 |
| A shard forgets the app's name, and `domains add` takes it for destroyed | Not run | Found by reading | The add first asks all nodes whether the holder has a quorum | Refused, 2 of 2 |

**Options for the first.** To the cut side this looks exactly like a shard without its quorum, which hints are there to bear. So either the request or the move must be refused.

| Option | Why not |
|---|---|
| Send no request without the quorum's word | 59% of requests by domain were refused in a 50/50 partition |
| Follow hints only while gossip lists most nodes as up | A guess: that list is stale after a pause, and the cut side can be the larger |
| Free the name, and hold only the domain back | It needs a record of the given-up replicas, and a way to end it |

**For the second,** hints used to be dropped when gossip said that their shard had new members. A node that was paused hears that after its first requests. A hint read now comes from the recovered shard,
and one from before is older than a second, since the lost nodes had to be removed first.

**Costs.** After a quiet second a request by domain waits for one copy of the directory: a round trip, as through a node that is new to it. With no copy in reach it gets 503, where a kept hint served it.

**What stays.** Nodes that were removed, still run and stay cut off together were always a quorum to their own clients. They now are so by domain too, where `193cba1` needed the shard's quorum among them. The manual says to switch them off.

**Tests.** `TestAnAppWithADomainIsNotLostUntilItsSilentNodesAreRemoved`, `TestNoHintIsOlderThanALease`. `TestAStackGetsItsLostNameBackUnlessAnotherHasIt` covers the third's question, and not the refusal.
