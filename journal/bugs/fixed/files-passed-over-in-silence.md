# `deploy` passed over `.env.local` and `Procfile.txt` without naming them.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**Cause.** A build leaves out `.env*.local` on purpose, and only `Procfile` is read. Neither had a notice.

**Fix.** Both are named, with what to do. They are still not read, and not refused: either would change folders that deploy rightly.

**Test.** `TestFilesThatADeployPassesOverAreNamed`.
