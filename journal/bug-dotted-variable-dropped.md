# A variable with a dot in its name is dropped in silence if it is in an image's own `ENV`, or if the image starts dash by itself, as with `sh -c` or a script.

Status: partly fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/dotted_variable_dropped.py`).

**How it showed.** `spring.profiles.active` showed in `env list` and in `run`, and the server saw nothing.

**Cause.** dash, which runs the Procfile, passes on only variables whose names it could use itself.

**Fix.** A release that would lose a variable of the user's is refused, with two ways round. For a folder that is any dotted name. For an image, the node runs the image's `/bin/sh` in a sandbox and sees what it passes on,
so bash, and a command that needs no shell, are not refused. Passing it by `env` would work only for a line that is one plain command, and `npm start` has a shell of its own.

**What it could harm.** An app that was deployed with such a variable, and did without it. So one that the current release drops already, with the same value, is only named: that app restarts and deploys as before.

**What remains.** The image's own `ENV` is not judged. The user cannot unset it, and its shell drops it under any container runtime, so a refusal would keep out images that work.
A tester of this fix, a model, found that the user's own variable is lost too for `CMD ["sh", "-c", ...]` and for an entry point that is a shell script. `droppedNames` knows a shell only by the word `/bin/sh`.

**Cost.** A new app whose `.env` has such a name does not deploy. A change to an image's app that has one runs one or two short sandboxes.

**Tests.** `TestDeploy/dotted`, `TestAVariableThatTheShellWouldDropIsRefused` and `TestAnImagesShellIsAskedWhetherItKeepsDottedNames`. `containers/dotted_variable_dropped.py` and `containers/own_shell_drops_variable.py` in `test/known` show what remains, and are expected to fail.
