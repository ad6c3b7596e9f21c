# A node of an earlier release that got back into an upgraded cluster could remove a domain that its app went on serving

Status: fixed. Rank B.

**Found by** a tester, a model, beside [three other ways](hint-reaches-old-app.md) for a hint to reach a domain's old app.

**How it showed.** Two replicas of five upgraded nodes were cut off. A node of `193cba1` joined the other side, and `domains remove` went through it. The cut side served 7 of 7 removed domains.

**Cause.** Stacks list their domains once every listed node is at level 5, and the level could fall again. An earlier release removes a domain without telling the stack.

**First fix.** From then on such a node cannot join, or start after it was retired, until it is upgraded. Refusing only its removals was no cure: it can be the shard's replica itself.

## What that left

| Way back | Why no check stopped it | Known by |
|---|---|---|
| It was retired while cut off, and never stopped | It denies its retirement by gossip, and neither greets a seed as a new node nor asks a witness | Its row, published to two in-process nodes: the level fell from 5 to 4, and both checks then let other earlier nodes in too |
| It starts just as the last other is upgraded | It passes the check before the level rises, and announces itself after | Reading |
| It starts over 7 days after it was retired | Its row has expired, and a witness refuses only a node that it lists as retired | The same two nodes: at level 5 the witness answered it |

A removal through such a node left the app's list as it was. A request then reached that app only through a node whose copy of the shard had missed the removal too,
and which had not heard of the earlier node. The wrong answer itself was not reproduced by these three ways.

## Why no small fix closes it

All by reading. None was built.

| Option | Why not |
|---|---|
| Serve no change, and give no shard, to a caller for which `hasOutgrown` holds | It holds for no listed node. The caller's own row lowers the level that it is compared with |
| The same, with a level that never falls | Each node would fix it from its own gossip. One that saw 5 a moment early shuts out a member that the others accept, and one that never saw it serves the caller |
| Refuse by the caller's ID | A gateway or a relaying replica calls under its own ID. And an earlier node that is still a voter leads the shard itself, and sends its followers only log records |
| Ignore its row in gossip | The tables would differ for ever, and its calls would still be served |
| Have witnesses refuse earlier nodes that they do not list | It covers the third way at most. The node's saved table can bring its old row back, which lowers the level |

## The fix: a guard in the shard's log

Gossip informs and never decides, so the rule is in the shard's log, as [a stack's level](../../design/format-level.md) is in its own. It does not matter how the node came back, or who leads.

1. Before a stack lists a domain, its home writes the directory's entry again. That write is now a `dir 2` record, which **guards** the key until it is deleted.
2. Every change carries its sender's level. Without one, `Apply` refuses to delete a guarded key or to change its value. `193cba1`'s `domains remove` fails with "directory entry has changed", before it edits anything else.
3. A replica of `193cba1` cannot apply `dir 2`, so it reaches no verdict on a later change. A checkpoint or copy with guards has a new first line, so it cannot drop them either. One with none keeps the old line.
4. An earlier gateway, relay or leader drops the fields that it does not know. So nothing is listed until the reply confirms the guard, and no change goes through such a gateway.
   The leader reads that from the shard's state: a repeat gets the verdict on its first copy, which may have been the stripped one.
5. A hint is followed only if its entry is guarded. Otherwise the request goes by the quorum, and has the domain listed again. The first design lacked this: a shard recovered from a copy that missed the guard would have left a listed domain open.
6. Gossip decides only when: guards are written while every listed node is at level 5, so a rolling upgrade meets none.

It adds no round trip to a request for a listed domain, or to a listing. The two checks at the door stay, since an earlier node turns the hints off and can hold few groups.

**A mark in the entry's value** would have needed no new format, as `193cba1` deletes only an entry that equals the app's ID. By its source, its `domains remove` then reports success and removes nothing,
and its `domains add` takes the holder for destroyed and overwrites it. Not built.

**Costs,** each only while an earlier node is back, and by reading unless the test below has it.

- As a voter it stops at the first guard, and repair does not replace a node that is up. The other two serve the shard, and it catches up once upgraded.
- Repair may choose it for a guarded shard, and it refuses the copy.
- Its `destroy` cannot free a guarded domain, and its `domains add` cannot take one from a destroyed app. An upgraded node can do both.

**Tests.** `TestAnEarlierNodeThatReturnsCannotRemoveAListedDomain` pauses and retires a real node of `193cba1`, lists three domains, resumes it and removes them through it: once as a voter of every shard, and once as a mere caller.
It then moves one domain, upgrades the node, and moves another through it. With a plain write in place of the guard, both removals succeed and the test fails. It takes the first way back, and shows the removal, not the stale answer after it.
`guard_test.go` in `cluster/directory` covers copies, restarts and a stripped request. No test covers step 5 after a recovery, or an earlier gateway, which takes 64 nodes.
