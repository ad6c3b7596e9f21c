# A developer's `.env` overruled `.env.production` in a build.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** A Vite site was published with the `localhost` of `.env`.

**Cause.** That file's lines became real variables, which such tools put before every file.

**Fix.** Where a tool is known to read `.env.production`, names that both files set are left to it. For other apps `.env` still wins, as it does in a clone. `deploy` names each conflict.

**Test.** `aBuildGetsItsProductionVariables`, a case of `TestBuilds`.
