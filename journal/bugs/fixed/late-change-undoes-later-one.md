# A rollback that was held up undid a later deploy, and the last deploy was refused.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`. The persisted folder was known from reading.

**How it showed.** A `rollback` hung at a paused node, a fix went live through another, and the rollback then brought the broken release back.
A deploy that came during an earlier one's `release:` line was refused, so the earlier code stayed. A deploy beside `settings persist=…` could take the folder off the list again.

**Causes.** Only `deploy` said when it had begun, and as an age, which the home counted back from the call's arrival: all time under way made it look later. Nothing waited for a running change. Lists of folders are worked out by the client, from the release that it has read.

**Fix.** Every verb that makes a release first asks the home where the app stands, and names that: see [the design](../../design/order-of-changes.md). A change that meets another gets 429, and the client waits.

**Cost.** One more call for each change, and two optional fields of level 8. Below that level only deploys and rollbacks overtake. A caller of the API that gives neither `age` nor `outset` is treated as before.

**Tests.** `TestAChangeUndoesNoneThatBeganAfterIt`, `TestTheLogOrdersDeploysWhateverTheClockSays`, `TestADeployKeepsAFolderThatWasPersistedSinceItLooked`, `TestTimeUnderWayMakesNoChangeLater`, and `TestDeploysThatMeetOtherVerbs` (`wait`).
