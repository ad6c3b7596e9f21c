# A variable with a dot in its name was dropped in silence by the shell that starts the app.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/dotted_variable_dropped.py`).

**How it showed.** `spring.profiles.active` showed in `env list` and in `run`, and the server saw nothing.

**Cause.** dash, which runs the Procfile, passes on only variables whose names it could use itself.

**Fix.** A release that would lose a variable is refused, with two ways round. For a folder that is any dotted name. For an image, the node follows the command through shells, `#!` lines, launchers such as `tini`,
and `npm`, up to the first other program. It runs each shell that it met in a sandbox and sees what that passes on, so bash, and a command that needs no shell, are not refused.
Passing the variable by `env` would work only for a line that is one plain command, and `npm start` has a shell of its own.

**A wrong guess.** The first fix knew a shell only by the word `/bin/sh`, and did not judge the image's own `ENV`. A tester, a model, lost a variable to `CMD ["sh", "-c", ...]` and to an entry script.

The user cannot unset an image's variable. So it is refused only where a shell line starts the app, and accepted once each line sets it by `env`. Where the image's own script drops the image's own variable,
as it does under any runtime, no line could mend that, and `deploy` names it.

Our first advice was to start the line with `env`. A tester, a model, put that before `npm start`, whose own shell dropped it without a word. The advice is now exact, and such a deploy always names the variable.

**What it could harm.** An app that was deployed with such a variable, and did without it. So one that the current release drops already is only named, and that app restarts and deploys as before.
A program's arguments that look like scripts, as a JAR with a `#!` line does, are not followed. We tried real images with an entry script, a line with `env`, and no shell.

**Not covered.** A shell that the app's own code starts, or that a script calls from its body, is the app's own doing: that code was given the variable.

**Cost.** A new app with such a name may not deploy. A change to an image's app that has one runs a few short sandboxes.

**Tests.** `TestDeploy/dotted`, `TestAVariableThatTheShellWouldDropIsRefused`, `TestAnImagesOwnVariableIsNotDroppedInSilence`, `TestAnImagesShellIsAskedWhetherItKeepsDottedNames` and `TestAShellThatAnImageStartsByItselfIsFound`.
