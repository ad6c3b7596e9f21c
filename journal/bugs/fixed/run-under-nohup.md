# `nohup tidewell run` from a terminal failed with "bad file descriptor".

Status: fixed. Rank C.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/run_under_nohup.py`).

**How it showed.** The command was killed although it read no input.

**Cause.** `nohup` gives its child an input that is open for writing only, and any error of the input kills the command, so that cut input is not taken for whole.

**Fix.** That error on the first read counts as an empty input.

**Test.** `TestAnInputThatCannotBeReadAtAllIsEmpty`.
