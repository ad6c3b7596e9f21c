# A site gets the values of `.env` in place of its mode's, if an unusual runner or a script's own variable passes that mode on.

Status: partly fixed. Rank B.

**Found by** a tester, a model, as a lead.

**Cause.** [The earlier fix](../fixed/dotenv-overrules-mode-files.md) took any `--mode` for the builder's. That was wrong where another tool had one, so it was narrowed to the builder's own line, and its test with it.

**Fix.** If the builder's call is out of sight, a mode in a wrapper that names the builder, or in its arguments, counts as possible. If `.env` contradicts its file, the deploy is refused with the flags that choose. A mode that a program computes, or that lies two files deep, is still unseen.

**A tester, a model, broke the first version.** It refused a plain `vite build` beside any mention of a mode, and took the word `build` there for a script. Now only scripts that are run are followed, with their arguments, and a mode may be one of the app's variables.

**Tests.** `TestTheModeIsThatOfTheScriptsThatRun`, `TestAModesFileCountsWhateverNamesIt`, `TestAModeThatAWrapperMayPassOnIsSeen`, and `aBuildGetsItsProductionVariables`, a case of `TestBuilds`, which has the wrapper again.

**Still open.** A tester, a model, showed four such commands with real Vite, as at `62b2aab3`. `npm --loglevel warn run` and `$npm_execpath` are now followed. A variable that the script sets itself is not.
Following the quoted arguments of `run-p` was undone: another tester showed that the mode of a second build then went to the first too. So each word there still passes for a script. Taking every mention of a mode for a possible one was tried, and refused ordinary builds. Asking the builder was not tried. The end of `TestAModeIsSeenThroughAnyRunner` is expected to fail.
