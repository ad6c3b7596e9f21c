# `deploy FOLDER --ref` failed on a submodule with a relative URL.

Status: fixed. Rank C.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** `../theme.git` was looked for beside the user's folder.

**Cause.** The temporary clone's origin was that folder.

**Fix.** It gets the folder's own origin before submodules are fetched. Git also no longer inherits `GIT_DIR` and its like, which in a hook would aim our commands at the user's repository.

**Test.** `aCheckoutIsWholeOrRefused`, a case of `TestBuilds`.
