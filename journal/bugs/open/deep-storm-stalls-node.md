# A storm that needs three times the nodes' memory can stall a node, and boot a quiet app.

Status: open. Rank C.

**Found by** a developer, a model, in [the neighbours' runs](../../runs/neighbours-and-stops.md). Three nodes of 1 GB each had a small app. Forty sleepers of 200 MB got steady visitors, and each had its whole heap read every 4 s. Sixteen such sleepers do no harm.

| Run | The small apps' 720 requests | Boots: small; large | The large apps' 502s |
|---|---|---|---|
| First | 100 refused, 24 got 502, 84 got 504, and one no answer | 1 of 3; 1 of 40 | 624 |
| Second | 17 refused | None; 3 of 40 | 601 |

**Cause,** from the second run's counters and by reading. The nodes stayed below 880 MB for the storm's first 16 s, and then stood at their limit for up to 9 s. Two things meet.

- Stacks that wait for memory in mid-request cannot be put to sleep, and after 12 s all of them go on at once.
- The kernel should then kill one at the tenants' limit. But that leaves the node a seventh, or 146 MB, and its own process had grown to 245. So the node's limit comes first, under which the node stalls too.

**Not attempted.** To try: let only the largest go on after the 12 s, and end it outright if nothing is free. Or lower the tenants' limit by what the node uses, for as long as several stacks wait.

**Test.** `TestStacksThatHaveWaitedLongForMemoryDoNotAllGoOnAtOnce` shows the first cause, and is expected to fail.
