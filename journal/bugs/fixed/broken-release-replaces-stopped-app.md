# A release with a broken front page replaced a working one that was stopped.

Status: fixed. Rank B.

**Found by** a reviewer, a model, and shown by a tester at `62b2aab3`.

**How it showed.** After `--no-start`, a release whose `/` gave 500 was deployed with success.

**Cause.** The comparison booted the current release without its files, since only a start of the app looked them up. Its failure excused the candidate.

**Fix.** The comparison asks for the files, and an error other than proven damage fails the deploy.

**Test.** `TestWritableFolders`, case `stopped`.
