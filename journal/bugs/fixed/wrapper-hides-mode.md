# A site gets the values of `.env` in place of its mode's, if an unusual runner or a script's own variable passes that mode on.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**Cause.** [The earlier fix](dotenv-overrules-mode-files.md) took any `--mode` for the builder's. That was wrong where another tool had one, so it was narrowed to the builder's own line, and its test with it.

**First fix.** If the builder's call is out of sight, a mode in a wrapper that names the builder, or in its arguments, counts as possible. If `.env` contradicts its file, the deploy is refused with the flags that choose. A mode that a program computes, or that lies two files deep, is still unseen.

**A tester, a model, broke the first version.** It refused a plain `vite build` beside any mention of a mode, and took the word `build` there for a script. Now only scripts that are run are followed, with their arguments, and a mode may be one of the app's variables.

**Final fix.** A variable that the script sets itself was still unseen, and following `run-p` gave one build's mode to another. So scripts are no longer read. Where a `.env.MODE` file sets a name too, the step that builds gets it in a `.env` file and not as a variable, and the builder chooses. Real Vite was right for 4 commands of 4, against 1 of 4.

The first version lent the whole `.env` to every step, in the plan's variables. That gave a build the laptop's `DATABASE_URL` and `NODE_ENV`, and a fork's installs both secrets and the network. Now the file holds only the contested names, travels as a variable of the app's for that one build, and lasts for one step.

**Tests.** `TestOnlyTheStepThatBuildsIsLentTheContestedVariables`, and `aBuildGetsItsProductionVariables`, a case of `TestBuilds`.
