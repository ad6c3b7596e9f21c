# A node of an earlier release that returns to an upgraded cluster, with no restart or after a week, or joins as the upgrade ends, can remove a domain that its app goes on serving

Status: partly fixed. Rank B.

**Found by** a tester, a model, beside [three other ways](../fixed/hint-reaches-old-app.md) for a hint to reach a domain's old app.

**How it showed.** Two replicas of five upgraded nodes were cut off. A node of `193cba1` joined the other side, and `domains remove` went through it. The cut side served 7 of 7 removed domains.

**Cause.** Stacks list their domains once every listed node is at level 5, and the level could fall again. An earlier release removes a domain without telling the stack.

**Fix.** From then on such a node cannot join, or start after it was retired, until it is upgraded. Refusing only its removals was no cure: it can be the shard's replica itself.

## What remains

| Way back | Why no check stops it | Known by |
|---|---|---|
| It was retired while cut off, and never stopped | It denies its retirement by gossip, and neither greets a seed as a new node nor asks a witness | Its row, published to two in-process nodes: the level fell from 5 to 4, and both checks then let other earlier nodes in too |
| It starts just as the last other is upgraded | It passes the check before the level rises, and announces itself after | Reading |
| It starts over 7 days after it was retired | Its row has expired, and a witness refuses only a node that it lists as retired | The same two nodes: at level 5 the witness answered it |

A removal through such a node leaves the app's list as it was. A request then reaches that app only through a node whose copy of the shard has missed the removal too,
and which has not heard of the earlier node. The wrong answer itself was not reproduced by these three ways.

**Until it is fixed,** upgrade or switch off every node of an earlier release that was retired, and add no such node during an upgrade.

## Why no small fix closes it

All by reading. None was built.

| Option | Why not |
|---|---|
| Serve no change, and give no shard, to a caller for which `hasOutgrown` holds | It holds for no listed node. The caller's own row lowers the level that it is compared with |
| The same, with a level that never falls | Each node would fix it from its own gossip. One that saw 5 a moment early shuts out a member that the others accept, and one that never saw it serves the caller |
| Refuse by the caller's ID | A gateway or a relaying replica calls under its own ID. And an earlier node that is still a voter leads the shard itself, and sends its followers only log records |
| Ignore its row in gossip | The tables would differ for ever, and its calls would still be served |
| Have witnesses refuse earlier nodes that they do not list | It covers the third way at most. The node's saved table can bring its old row back, which lowers the level |

## The design to build

Gossip informs and never decides, so the rule belongs in the shard's log, as [a stack's level](../../design/format-level.md) is in its own. It then does not matter how the node came back, or who leads.

1. Before a stack lists a domain, its home already writes the directory's entry again. That write becomes a record of a new format, `dir 2`, which marks the key as listed. A refused write lists nothing, as today.
2. `Apply` refuses any change to a marked key that does not say that its sender knows of lists. `193cba1` never says so, and its `domains remove` fails on the conflict before it edits anything else.
3. A replica of `193cba1` cannot apply `dir 2`, so it reaches no verdict on a later change. A checkpoint or snapshot with marks gets a new first line, so that it cannot drop them either.
4. Gossip decides only when: marks are written while every listed node is at level 5, as lists are today. So a rolling upgrade meets none.

It is a change of stored format, and these must be settled first:

- `193cba1` takes an unknown first line for damage. What its replica does next must be tried, and repair must replace it and give that shard to no other earlier node.
- A gateway or relay of `193cba1` encodes a request again without the fields that it does not know. A marking write must not pass as a plain one, so the reply has to confirm the mark. A removal that lost its field must not retry for ever.
- A `destroy` through an earlier node could not free a marked domain. An upgraded `domains add` must still take it over.

**Test.** `TestAnEarlierReleaseStaysOutOnceAllAreUpgraded` covers the two checks. None shows what remains. One should cut off and retire a real node of `193cba1`, have a domain listed, heal, and remove the domain through that node:
once as a mere caller, and once as the shard's voter.
