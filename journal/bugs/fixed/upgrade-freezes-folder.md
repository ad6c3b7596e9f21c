# After an upgrade, a persisted folder stopped following the releases if the first one dropped a file.

Status: fixed. Rank B. It was never released.

**Found by** a tester, a model. `deploy` said that the app had written there, though it had not.

**Cause.** Format 5 keeps no list of a folder's files, so they were compared with the new release's. One that it lacked counted as brought along for good.

**Fix.** They are compared with the current release's. After `--no-start` that is not at hand, and doubt still makes the folder the app's, which loses nothing.

**A mistake.** The first version took a folder that the current release lacks for the app's, so a new one got no files.

**Tests.** `TestAnUnwrittenFolderOfFormat5FollowsAReleaseThatDropsAFile`, `TestAFolderThatTheLiveReleaseLacksGetsItsFiles`.
