# A burst of wakes gets the node killed for memory

Status: fixed. Rank C.

**Found by** a tester, which is a model, at `193cba1`.

**Cause.** Wakes were admitted by the memory that was free, before any had taken its own. Tenants were no likelier to be killed than the node.

**Fix.** See [memory for wakes](../../design/memory-for-wakes.md).

**Tests.** `TestABurstOfWakesNeverTakesMoreMemoryThanThereIs`, `TestTheKernelKillsATenantBeforeTheNode`.
