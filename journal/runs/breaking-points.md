# Breaking points, rewinds and first connections

Topic: Tests and measurements. A tester, a model, found two ways to lose points, and none to lose present data.

The tester wrote none of [points](../design/points.md) or of [servers that start at their first connection](../design/idle-stacks.md).

## Changed tests

All are as strict as before. No limit, seed or timing changed.

| Test | Change |
|---|---|
| `TestConnectionsWaitForABoot`, `TestAnAppThatDoesNotListenYetIsWaking`, `TestAWakeIsTimedToItsFirstAnswer` | Each first uses the server that it watches |
| `partsWakeOnlyWhenAskedOrConnected`, the host's `crash` | The former uses its servers too, and both gain an assertion |
| The simulation's `readRows` | Reads the present without its points, which is what it read before |
| The simulation's `useDatabase`, the chaos audit, the volume's `contents`, the directory's late copy | Code moved into a function |
| The chaos driver | The rewinder is optional and starts last, so a seed keeps its load |

## Found

- [A rewind dropped its own undoing](../bugs/fixed/rewind-drops-its-undo.md), if the disk limit had been raised since the point.
- [One wrong clock dropped marks](../bugs/fixed/wrong-clock-drops-points.md).
- Nobody was told when a crowded disk cost a mark. The stack's state now notes it for `history`, and `mark` warns. `status` and the metrics still do not show it.

## Held, on three real nodes

Each ran once or twice.

| Tried | Result |
|---|---|
| 200 first connections to Redis and 20 to PostgreSQL, each with a name of its own; then a sleep and a move | None refused, broken or mixed up |
| A first command whose sender half-closes, or closes and is put to sleep | Carried out |
| An app with no servers yet, moved to a node of `193cba1` | It kept its memory and got both. Its connections outlasted that node's upgrade |
| `mark` with a replica of `193cba1` | Refused. If the home is of that release the message misleads: "check that this is a node's --api address" |
| A replica that missed 600,000 rows and a rewind catches up, becomes the home, and undoes the rewind | All rows, and `pg_amcheck` passes |
| `recover` from one copy, a rewind to an earlier mark, a kill, and the undo | Right rows at each step |
| A durable cache's file after a rewind to a volatile or a durable release, and a kill | Never loaded |

## By reading only

- No way was found to free or overwrite a point's block, to prune its release, or to run an abandoned image.
- A used database cannot be made afresh: the boot script goes by the folder on the volume, whatever the node believes.
- No way was found for a moved domain to pass the directory's guard.
- The room that a deploy must leave counts the last 10 releases, and [not the older ones](../bugs/fixed/old-releases-uncounted.md) that points keep.

The first connection to a database on a new node took 7 to 8.5 s on a starved machine, since the node makes its empty cluster then. A client with a 5 s limit would have given up.

## A small disk

One node had 1,500 MiB, and a file of 150 MiB was overwritten and marked eight times. No write failed. But the history itself made the disk short twice, and the room then fell to 64 MiB at once.
So every earlier mark went, the latest only seconds old, where dropping the oldest would have done. The manual says so, and it was left.
A room that shrinks by the shortfall would keep more, but a rewind could then no longer tell beforehand whether its undo will stay.

Not tried: several apps that fill one disk together, and a real jump of a clock.
