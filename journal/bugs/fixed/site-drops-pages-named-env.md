# A site silently lost every file and folder whose name ends in `.env`.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** A texture `studio.env` and a manual's folder `process.env/` gave 404.

**Cause.** The upload left out `*.env`, which may hold variables.

**Fix.** Only text files of that name are left out, and `deploy` names each.

**Test.** `aSiteHasAllItsFiles`, a case of `TestBuilds`.
