# Many `logs` calls at once can exhaust a node's memory.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 100 calls for 100,000 lines took a node to 1,500 MiB.

**Cause.** Each call holds a whole log (`front/api/logs.go`, `host/applog`), and nothing limits their number.

**Fix.** A node reads its log in batches of 64 KiB, and finds the tail by counting lines backwards, so a follower holds one batch however slow it is. The node that merges the
replicas' lines must still hold them, so it does that for four calls of a token at a time, and writes the answer in pieces under a deadline. A limited token may have 256 calls open.
The script's node now grows from 170 to 231 MiB.

**Cost.** A fifth `logs` with the same token waits for one of the others to print its stored lines.

**Test.** `TestAFullLogIsReadInSmallBatches` and `TestEachTokenHasItsOwnTurns`. First shown by `tenants/logs_calls_fill_memory.py`.
