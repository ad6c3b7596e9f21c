# `--ref refs/heads/BRANCH` found only a URL's default branch.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** git said "invalid reference".

**Cause.** A clone has the other branches under `refs/remotes/origin`.

**Fix.** The name is looked up there.

**Cost.** None.

**Test.** `TestABranchIsFoundByItsFullName`.
