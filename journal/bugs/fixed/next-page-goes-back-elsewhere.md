# A page that Next.js had refreshed went back at a restart, if its build was not in `.next`.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** [The first fix](next-page-goes-back.md) looked for the build in two places, which `next start web` and `distDir` avoid.

**Fix.** In a program that has Next.js, any path into the `server` folder beside a `BUILD_ID` is a build's.

**Test.** `aRefreshedPageLastsAsLongAsItsBuild`, a case of `TestBuilds`.
