# The fleet's run on its old terms, on one machine

Topic: Tests and measurements. No write was lost in either of two runs, and repair was in time. The second fell short by one slow wake.

A model first ran `scripts/check-fleet` on a swamped machine: 27 nodes on nine pretend machines, with 27 stacks and 1,800 registered apps.
They shared four cores with two other test runs, on a machine at a load of 80 or more. So no time here says much of the product.

| Term | Result |
|---|---|
| Repair within 217 s of a machine's silence | Kept: no app was short of a replica |
| Every acknowledged write | Kept, on all 117 audited replicas |
| No miss in a storm | **3 of 27 were refused** in the first, and none in the second |
| A p99 of 500 ms | **2,314 ms** in the second storm |
| Cold sleeps | **Twice a node still held a stack's log** 15 s after its seal. [Two causes](../bugs/fixed/follower-holds-log.md) were found later |
| Orders with no fault in force | **One deploy found too few replicas**, while tasks waited for the disk 88% of the time. That ended its machine's load, so `durable` reports three stacks as never audited |

Six more cold sleeps failed with "a node holds /dev/null". By reading, that is the driver's mistake: a stack that it adopts has no ID yet, and every path contains the empty one.

The disks took 13 GB.

## Again, at `a281cfb0`

The driver now keeps the ID: `TestAnAdoptedStackKeepsItsID`. This run had eight cores and disks in memory, on a machine at a load of 75 to 140.

Repair was in time, all 126 audited replicas had every acknowledged write, and the audit found all 8 planted losses. No storm and no cold sleep fell short, so the log that was held did not recur.
The slowest refusal took 4.9 s, and the slowest takeover 4.0 s. **The run still failed:** under load, one wake of 50 took 1.1 s, which is [the known miss](../bugs/open/wake-target-missed.md).
