# In the run on 827 machines one stack lacked a seeded row.

Status: closed. Rank A.

It was seen once, with an earlier release; see [fleet-runs](../../runs/fleet-runs.md). The [three silent stacks](../fixed/silent-stacks-in-fleet-run.md) were of another run.

**Verdict.** The test app's fault; no loss shown. That run's data is gone, so this is no proof about that stack.

**Cause.** The app skipped its seeding if any row existed, and the benchmark repeats a failed `/seed`. Today's app goes on from its last row.

**Runs.** They are in `test/seeding`, and ran on one busy machine.

| Run | Result |
|---|---|
| That app on plain PostgreSQL, killed in mid-seed, twice | 2,048 rows of 65,536. The second `/seed` succeeds, and a visit fails on the missing row. Without the kill all is well |
| The code of `193cba1`: 3,007 seedings with a fault inside each | 15,479 batches of 64 rows sent, 13,070 acknowledged, none lost or partial. 29 minutes, 8 GB of disk |
| `5d87f81`: 3,011 such seedings | 14,621 sent, 12,053 acknowledged, none lost or partial. 31 minutes, 7 GB |

Thirty stacks share each fault, which kills or pauses their home: 103 faults in the first run, and 102 in the second. A seeding counts only if its stack was on that node just before.
Each run bounds the loss at 0.1% of seedings if stacks fail by themselves, but only at 3% of faults if they fail together. Neither has a power cut.

Every batch so far is audited after each takeover and each move, and at the end on each replica in turn. The first plan was to do that by `move` alone, but a move brings PostgreSQL's buffers along, and would have read
little of the replica. So the parts are killed there, and boot. The audit does report a row that we delete.
