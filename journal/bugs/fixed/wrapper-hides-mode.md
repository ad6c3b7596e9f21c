# `.env` overruled the file of a `--mode` that only a wrapper script passes on.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**Cause.** [The earlier fix](dotenv-overrules-mode-files.md) took any `--mode` for the builder's. That was wrong where another tool had one, so it was narrowed to the builder's own line, and its test with it.

**Fix.** Any other mode in the build's commands, or in the files that they name, counts as possible. If `.env` contradicts its file, the deploy is refused with the flags that choose. A mode that a program computes, or that lies two files deep, is still unseen.

**Tests.** `TestAModeThatAWrapperMayPassOnIsSeen`, and `aBuildGetsItsProductionVariables`, a case of `TestBuilds`, which has the wrapper again.
