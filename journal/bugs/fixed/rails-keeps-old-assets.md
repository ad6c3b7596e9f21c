# A Rails redeploy served assets with the old variables and texts.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**Cause.** `tmp/cache` passed from build to build, and Sprockets keys an ERB asset by its own source alone.

**Fix.** A build begins by emptying it.

**Cost.** Each deploy compiles all assets.

**Test.** `TestNoCacheIsUsedThatMissesAnInput`.
