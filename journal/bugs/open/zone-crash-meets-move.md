# A zone that crashes while a replica moves within it takes the app's quorum.

Status: open. Rank C.

**Found by** reading, by a model, as what [the fix for an orderly stop](../fixed/zone-stop-meets-move.md) left.

**Cause.** A move has four voters while the app and its images are handed over, and two of them are in the mover's zone. The app gives 503 until one of those returns. No write is lost.

**A way out** is one joint change that swaps the two, with the successor a learner until then. The log can do that already. The hand-over cannot: it drafts only to voters, and lets its held requests go once the images are copied, when a learner could not yet serve them. They would boot the app elsewhere, and lose its cache.

| Option | What it takes |
|---|---|
| Swap between the copy and the release of the requests | The change becomes a step of the stack's life cycle, and adds three commits and an election to every hold |
| Hand the app to its standby, and swap afterwards | Evening out load counts on the images' going to the successor. The standby may be on a platform that cannot run them |
| Swap only for an app that does not run here | A second way to move, beside the first |

None was built. The handling of four voters has to stay in any case while nodes of an earlier release move replicas.

**Test.** `TestAZoneThatCrashesAmidAMoveLeavesTheAppItsQuorum`, which is expected to fail.
