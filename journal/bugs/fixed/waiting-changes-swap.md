# A correction that set a variable to its present value lost to the mistake before it.

Status: fixed. Rank B.

**Found by** a tester, a model, in [the fix that has changes wait](late-change-undoes-later-one.md). No release had it.

**How it showed.** During a deploy, `env set PRICE=0` and then `env set PRICE=100` both waited and succeeded, and the app had 0.

**Cause.** Those that wait come back in any order. What a later change had set was told from the differences between releases, and this one had made none.

**Fix.** A release lists what its change named, in an optional field of level 8.

**Test.** `TestAChangeUndoesNoneThatBeganAfterIt` (`a correction`).
