# A variable with a dot in its name does not reach the server of a container image whose `/bin/sh` is dash.

Status: partly fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/dotted_variable_dropped.py`).

**How it showed.** `spring.profiles.active` showed in `env list` and in `run`, and the server saw nothing.

**Cause.** dash, which runs the Procfile, passes on only variables whose names it could use itself.

**Fix.** Setting one for an app from a folder is refused, with two ways round. Passing it by `env` would work only for a line that is one plain command, and `npm start` has a shell of its own. One that is set already stays, so that the app can be restarted.

**What remains.** An image may have a shell that keeps such names, or use none, so nothing is refused there; one whose `/bin/sh` is dash still drops them.

**Cost.** A `.env` with such a name no longer deploys.

**Test.** `TestAVariableThatTheShellWouldDropIsRefused`. `containers/dotted_variable_dropped.py` in `test/known` shows what remains, and is expected to fail.
