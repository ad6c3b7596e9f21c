# A variable with a dot in its name was dropped in silence by the shell that starts the app.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/dotted_variable_dropped.py`).

**How it showed.** `spring.profiles.active` showed in `env list` and in `run`, and the server saw nothing.

**Cause.** dash, which runs the Procfile, passes on only variables whose names it could use itself.

**Fix.** A release that would lose a variable is refused, with two ways round. For a folder that is any dotted name. For an image, the node runs each shell that the command names in a sandbox, and sees what that passes on.
It refuses only where the command's first program, behind launchers such as `tini`, is a shell that was seen to drop the name, or a script of that shell. For any later word that is such a shell or script, for `npm`,
and for a shell that gave no answer, `deploy` names the variable and goes on.
Passing the variable by `env` would work only for a line that is one plain command, and `npm start` has a shell of its own.

**A wrong guess.** The first fix knew a shell only by the word `/bin/sh`, and did not judge the image's own `ENV`. A tester, a model, lost a variable to `CMD ["sh", "-c", ...]` and to an entry script.

The second fix followed the command through shells and their options, and stopped at the first other program. A tester, a model, showed it wrong both ways (`shell_search_misjudges`).
It refused `bash -euo pipefail /entry`, taking `pipefail` for the script, and a bash that needs the image's `LD_LIBRARY_PATH`, taking no answer for a drop. It was silent about a script behind `timeout` or `setpriv`.
Now no shell's options are read, the trial has that path and a plain name as its control, and a launcher that we do not know gives a notice.

The user cannot unset an image's variable. So it is refused only where a shell line starts the app, and accepted once each line sets it by `env`. Where the image's own script drops the image's own variable,
as it does under any runtime, no line could mend that, and `deploy` names it.

Our first advice was to start the line with `env`. A tester, a model, put that before `npm start`, whose own shell dropped it without a word. The advice is now exact, and such a deploy always names the variable.

**What it could harm.** An app that was deployed with such a variable, and did without it. So one that the current release drops already is only named, and that app restarts and deploys as before.
A notice can be needless, as for `bash /entry` whose `#!` line names dash. Under `npm start`, or behind a bash script, a variable that is in fact dropped is named and no longer refused. We tried real images with an entry script, a line with `env`, and no shell.

**Not covered.** A shell that the app's own code starts, or that a script calls from its body, is the app's own doing: that code was given the variable.

**Cost.** A new app with such a name may not deploy. A change to an image's app that has one runs a few short sandboxes.

**Tests.** `TestDeploy/dotted`, `TestAVariableThatTheShellWouldDropIsRefused`, `TestAnImagesOwnVariableIsNotDroppedInSilence`, `TestAnImagesShellIsAskedWhetherItKeepsDottedNames`,
`TestAVariableThatMayBeDroppedIsNamedAndNotRefused`, `TestOnlyAShellThatAnswersIsSureToDropNames` and `TestAShellThatAnImageStartsByItselfIsFound`.
