# Beside many apps that write flat out, a node takes more than its 450 MB.

Status: partly fixed. Rank C.

**Found by** a tester, a model. It is what [the shared bounds](../fixed/writers-exhaust-node.md) left.

**How it shows.** Twenty writers on a home of two cores took 710, 747, 780, 1,087 and 1,094 MB in five runs. None failed a request. A quiet neighbour's median was 0.4 to 0.8 s meanwhile, for lack of processors.

**Cause.** Each group still gets a quarter of its old allowance, however many there are. In one of the two high runs a profile showed a diff being sent, so a follower had fallen behind. The live heap was then:

| MB | What |
|---|---|
| 251 | The logs' entries, with up to 8 MiB a group kept for that follower |
| 114 | Buffers for appending to the logs and rewriting them |
| 67 | Overlays |
| 37, 35 | The same batches encoded as records, and as messages |

**To try.** Let only a few stacks write in bulk at once, in turns, so that the rest hold nothing. Rewrite a log through a buffer of fixed size. A batch is held three times, and could be held once.

**Test.** `TestTheLogsMemoryDoesNotGrowWithTheNumberOfWriters` is expected to fail.
