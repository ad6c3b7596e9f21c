# A pnpm redeploy replayed the old output of its dependencies' install scripts.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** A package that generates code from the app's schema kept the old code.

**Cause.** pnpm's store, which is kept for its downloads, also holds what such scripts made.

**Fix.** That part of it is turned off.

**Cost.** Native modules are compiled in each build, as with npm.

**Test.** `TestNoCacheIsUsedThatMissesAnInput`.
