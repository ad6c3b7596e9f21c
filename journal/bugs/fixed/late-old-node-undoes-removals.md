# A restore undid what was revoked or destroyed through an earlier release that had joined late.

Status: fixed. Rank A.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** A machine with `62b2aab3` joined an upgraded cluster. A token that was revoked through it worked again after `restore-cluster`.

**Cause.** That release leaves no note of a removal. Once all nodes had been upgraded, the roster took every absence without one for a loss.

**Fix.** While such a node is listed, the roster counts nothing new as lost, as before the upgrade. It keeps the apps and tokens that were lost before. Refusing the node would forbid going back by one release.

**Cost.** A token or domain that is really lost meanwhile is not restored. Such an app is listed as "destroyed or lost", and restored by name.

**Test.** `TestWhatIsRemovedThroughAnEarlierReleaseThatJoinsLateStaysRemoved`.
