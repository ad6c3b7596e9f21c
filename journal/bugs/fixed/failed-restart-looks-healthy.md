# An app that could not start was shown as well, once a restart of it had failed too.

Status: fixed. Rank B.

**Found by** a tester, a model, in the dashboard.

**How it showed.** `status` and `ls` said `awake` or `asleep`, and the next visitor got 503. It took an app with files in `/data`.

**Cause.** A deploy that stops the old version first cleared its failure then, before it knew whether the new one would boot.

**Fix.** Only another release, or a start that succeeds, ends a failure. That also holds for a restore, which stops the app in the same way.

**Test.** `TestAFailureOutlastsADeployThatIsCalledOff`.
