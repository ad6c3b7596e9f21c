# An orderly stop of the node that a deploy was sent to cuts the deploy off, and an app with files then boots its old version again.

Status: fixed. Rank C.

**How it showed.** Once, at a load of 100 to 150, `TestNothingFailsBetweenOrDuringOrderlyRestarts` broke `memory-kept`: the same release answered from a new boot, with its cache kept, in a run with one failed deploy.
That run's record was not kept, so the link to it is inferred. Four more runs did not repeat it, one of them after the fix.

**Cause.** A home gives a deploy 30 s, but the node that only relayed it exited without a look at its API's calls. The test's app has files, so its old version [stops first](../../design/stop-first.md), and boots again when the deploy is called off.
That part of a node's stop is older than the rebuilt life cycle.

**Fix.** As its last step, a node that stops refuses new deploys and restores, and gives those under way 30 s. [Other orders](stop-cuts-relayed-orders.md) followed later.

**Test.** `TestADeployOutlastsTheStopOfTheNodeThatWasCalled`.
