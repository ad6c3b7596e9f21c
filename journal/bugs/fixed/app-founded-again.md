# An app that had no quorum could be founded again, empty, under its own ID.

Status: fixed. Rank A.

Found by the tester of quorums, a model, as `app_founded_again`.

**How it showed.** With the one whole replica away, `restore-cluster --app` made two empty ones. They served 1 row of 5, and the whole one was later set aside.

**Cause.** A verb that may create an app repeated the creation whenever no replica that answered had an epoch.

**Fix.** It repeats it only if each of the stack's nodes answers, and none has held an election or has a damaged log.

**Cost.** A first deploy that died between the name and the log can be finished only while those nodes are up.

**Test.** `TestAGroupIsUnbegunOnlyIfAllItsVotersSaySo`.
