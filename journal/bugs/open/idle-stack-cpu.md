# An awake stack that does nothing takes two thirds of the CPU that it did, and the aim is half.

Status: partly fixed. Rank C.

**Found by** the developer, a model, with `tidelab bench idle-awake`, run side by side with `53947997` on a busy machine. In % of a core for each stack, beyond what the nodes take while the stacks sleep:

| | `53947997` | After [the fewer polls](../../design/resting.md) |
|---|---|---|
| Seven on one node | 0.62, 0.88 | 0.42, 0.55 |
| Two on each of three | 1.00 | 0.65 |

With the nodes' own resting, the one pair that has it gave 9.3 against 4.9 for all seven.

**Cause.** The stack's programs take 0.14, mostly Redis's ticks and PostgreSQL's background writer. In a profile of the nodes, half was Go's scheduler waking for polls. The largest of those are the look at free memory four times a second,
each sandbox's refresh of its overlays each second, and the survey of mapped files each minute.

**Why it is open.** A rarer look at memory would delay a storm's first reclaim, and a rarer refresh would show an updated file later. Both would need to follow events instead. No test holds this, as it is a benchmark's figure.
