# A release could outlast the files that its release command had written

Status: fixed. Rank B.

**Found by** the tester of everyday verbs, a model, who noted that no promise covers files that were never synced.

**How it showed.** A release command copied files to `/data`, `deploy` succeeded, and the home was killed. The new release served, without them.

**Cause.** `run` commits a finished command's files. A deploy did not.

**Fix.** It does, before it boots the new version. That costs a deploy the time to commit what was written.

**Test.** `TestAReleaseDoesNotOutlastTheFilesOfItsReleaseCommand`.
