# Breaking forks, lone nodes and the format level

Topic: Tests and measurements. A model that wrote none of them found two silent losses and six lesser faults on real nodes, and fixed them.

The trials ran from 10:47 to 11:20 on a busy machine, beside the fixes. A is rolled back, B knows better, C was away.

## What broke

| Trial | What came | Now |
|---|---|---|
| The forgotten time has a `destroy`. The app comes back, and is deployed to and written | B's return deleted it on every node, and kept nothing | Both copies are set aside, and `ls` names them |
| One row is forgotten, of an awake app. B is killed 5 s later | The row was in a tail, and nobody was told | A fork, with its warning |
| Two opposite `recover --from`, six times | Three apps had no replica left, and twice both orders succeeded | Five times one wins, and once neither has any effect |
| `forks open` | The new app served with one replica | It has two first |
| Both histories replace a member | About 50 copies of shards were kept, most of which had only moved. Each revokes its shard's tokens | Only lost records count |
| A stack of level 5 has only old nodes to go to | `drain` hung, and repair stayed on the old node after another was upgraded | The job fails at once, and names the node |
| A single seed is wiped and cut off | 404 | 503 |
| No descriptor is free at a checkpoint (in Go tests only) | An error, which stops the replica | It waits, for up to 30 s |

## What held

- The five cases of [the design](../design/forked-histories.md). The fifth needs `remove` for A's former self before `recover`.
- Random kills, pauses, stops and repairs of five nodes, under writes, with and without an upgrade from `193cba1` on the way: no fork, tail or lost write. A plain `recover` showed none either.
- Both histories replace a member, and the old owner is paused, not killed. One history goes on, and the other opens.
- Eight kills during `recover --from` and eight around `forks open`. Repeating the order, or `recover` for the name, finished each.
- A durable Redis served the winning history on B, and was empty in the opened fork. A fork outlasts `destroy`.
- A limited token cannot list, open or drop a fork. Restarts revoke no token twice.
- In a mixed cluster `--overlap` and `--redis` are refused, by an old node as an unknown field. Workers, `.env` and schedules deploy at a new home, and the stack then wakes on an old one.

## What stays

- A fork whose elections had the same terms goes unseen if either side ran `193cba1`, which keeps no marks.
- An app that was made in the forgotten time shows only in `recover --list`, and as its shard's fork.
- Restored memory and over 256 elections were not tried. Only the simulation looks for false forks after power cuts.
- A tail stays on a node that has lost its replica until it is dropped.

## The changed tests

The five that drop `Join` only before the wipe still start a wiped node with no seeds, and assert the same. `TestASnapshotStartsWhileItsWitnessIsDown` and `TestALaterReleasesFolderIsRefused` assert what they did.
`TestANodeThatWouldForgetItsClusterTakesNoMembers` fails without its fix. It does not cover the flags, so both setups were also tried on real nodes, with an old and a new joiner.
