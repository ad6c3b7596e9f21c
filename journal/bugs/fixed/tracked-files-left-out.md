# A build dropped an app's own files in any folder named `node_modules`.

Status: fixed. Rank B.

**Found by** a tester, a model, with Node-RED, at `3674944e`.

**How it showed.** Source in `packages/node_modules` or `public/node_modules` was not uploaded. The deploy succeeded without a word, and routes failed.

**Cause.** The name was excluded at any depth, whether or not an install makes that folder again.

**Fix.** An inner one is kept if git tracks it, or if no `package.json` lies beside it. Any tracked file that a plan still leaves out, in any language, is named.

**Test.** `TestNoTrackedFileIsLeftOutInSilence`.
