# The `exec` that the platform puts before a plain command changed what some lines did.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/shell_line_rewritten.py`).

**How it showed.** `/bin/sh -c "read x"` exited with 127, and `echo` printed other text.

**Cause.** `exec` runs only programs, and the list of the shell's own commands was short. A quoted or expanded first word passed it too.

**Fix.** The first word must be a plain name, and none that dash, ash or bash runs itself.

**Cost.** A line that starts with a variable or a quote keeps its shell.

**Test.** `TestOnlyPlainCommandsReplaceTheirShell`.
