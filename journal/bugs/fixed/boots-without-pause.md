# An app that could not start was booted four times a second.

Status: fixed. Rank C9.

Found by the developers, who are models. It is known bug 32.

**Cause.** A held request asks again every 250 ms, and each ask began a boot.

**Fix.** After two failures of the app's own, the next start waits 1 s, then twice as long, up to 30 s. Callers get the last failure at once meanwhile, so no sleep or drain waits for the pause.
A deploy, a command or a mended release ends it. The platform's own failures make no pause.

**Cost.** An app that failed for an outside reason can stay down for 30 s after that has passed.

**Test.** `TestAnAppThatCannotStartIsTriedEverMoreRarelyUntilADeploy`, and `backoff_test.go` in `host`.
