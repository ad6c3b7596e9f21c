# On a single node whose disk something else has filled, an awake app that writes is stopped, and boots with an empty cache once there is room.

Status: open. Rank C.

**Found by** a tester, a model.

**How it showed.** Reads went on. The first write of 3 MiB got 502, and each later request 503. With room again the app booted, with its files and without its volatile keys. Nothing that was confirmed as durable is lost.

**Cause.** A volume under 64 MiB may always grow, so the write is taken. The replica then fails to store it and is unloaded, which ends the epoch. With other replicas that is how the stack moves.

**Not attempted in code.** Two short ways were weighed. Refusing growth does not cover overwrites, which still lengthen the log. Holding writes back does not cover checkpoints, and would hold the deletes that make room. A cure has a replica with no others repeat each failed write of its log and volumes in place.

That cure was weighed again, and not built. Only a write may be repeated, never a sync. A volume writes under the lock that its reads need, so the whole app would hang. After 20 s it is Stalled, and after 5 minutes it boots all the same, which is sooner than most operators make room. `destroy` and the node's stop would wait for those writes too.

**Test.** `TestAnAwakeStackOutlastsALoneNodesFullDisk` in `test/faults`, expected to fail.
