# A site in `public` was published without running its build script.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** The bundle was missing, or stale after an edit.

**Cause.** For a tool that is not listed, only an `index.html` at the top led to a build.

**Fix.** One in any of the usual folders does.

**Test.** `TestASiteInAFolderIsBuiltByItsScript`.
