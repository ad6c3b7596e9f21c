# The fleet's run on its old terms, on one machine

Topic: Tests and measurements. No write was lost and repair was in time, but the run fell short on refusals, wake times and cold sleeps.

A model ran `scripts/check-fleet` once: 27 nodes on nine pretend machines, with 27 stacks and 1,800 registered apps.
They shared four cores with two other test runs, on a machine at a load of 80 or more. So no time here says much of the product.

| Term | Result |
|---|---|
| Repair within 217 s of a machine's silence | Kept: no app was short of a replica |
| Every acknowledged write | Kept, on all 117 audited replicas |
| No miss in a storm | **3 of 27 were refused** in the first, and none in the second |
| A p99 of 500 ms | **2,314 ms** in the second storm |
| Cold sleeps | **Twice a node still held a stack's log** 15 s after its seal. The cause is not known |
| Orders with no fault in force | **One deploy found too few replicas**, while tasks waited for the disk 88% of the time. That ended its machine's load, so `durable` reports three stacks as never audited |

Six more cold sleeps failed with "a node holds /dev/null". By reading, that is the driver's mistake: a stack that it adopts has no ID yet, and every path contains the empty one.

None of this is fixed. The disks took 13 GB.
