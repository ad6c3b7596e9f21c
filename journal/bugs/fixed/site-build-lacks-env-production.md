# A site's build did not get `.env.production`.

Status: fixed. Rank B.

**Found by** a tester, a model, who checked that fix.

**How it showed.** A Vite site deployed, and called `undefined/orders`.

**Cause.** Our fix that keeps variables out of sites left them out of the upload, and so out of the build. No release had it.

**Fix.** A build gets the `.env.*` files, and a last step removes them.

**Test.** `aBuildGetsItsProductionVariables`, a case of `TestBuilds`.
