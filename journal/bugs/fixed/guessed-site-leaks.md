# A site published the source of a server that was on no list, and files that git ignores.

Status: fixed. Rank A.

**Found by** a tester, a model, at `53947997`.

**How it showed.** Visitors read a CherryPy server and a `credentials.json`.

**Cause.** Whatever was not known for a server was published, and nothing read `.gitignore`.

**Fix.** [Only what is known for a site is published](../../design/sites-are-named.md).

**Tests.** `TestOnlyPagesArePublishedUnasked`, `TestASiteLeavesOutWhatGitIgnores` and `TestNoNameForAFileOfVariablesPublishesIt`.
