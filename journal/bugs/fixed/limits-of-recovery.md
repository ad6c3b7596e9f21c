# Six limits of recovery, repair and old releases were looked at again, and stay.

Status: closed. Rank C.

Listed by a reviewer, a model, from the manual and this journal. The verdicts are by reading.

| Limit | Why it stays |
|---|---|
| `recover` loses what the last replica had not received | No disk that is left has it. If a lost one returns, its copy [becomes a fork](../open/removed-pair-takes-writes.md) |
| `recover` empties a durable cache | Its file may be older than a value that was served, and the cache never goes back. The released manual promises both |
| A recovered shard loses its last changes, and its tokens | The first as above. The lost changes may have revoked any token |
| Repair waits a day after a wide outage | Repair at once [made every stack refuse writes](../../design/repair-brake.md). Only the operator knows that nodes are gone, and `drain` or `remove` ends the wait |
| A new cluster's shards do not bear a zone's loss at first | They move apart once nodes have stopped joining for 5 s, or after a minute. No copy can be put in a zone before its nodes have joined |
| `5369cf9` dropped ceilings, and a node of `193cba1` that returns [serves no guarded shard](earlier-node-removes-domain.md) | Those programs cannot be changed, and a dropped ceiling is no different from none. Setting it again, or upgrading that node, ends each |
