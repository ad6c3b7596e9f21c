# What `env list` printed did not always read back as the same variables.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/env_list_does_not_read_back.py`).

**How it showed.** An escape character came back as the four letters `\x1b`, and a value with U+FFFD made the file unreadable.

**Cause.** The guard that keeps text from driving a terminal was applied to files too. The reader took every replacement character for a decoding error.

**Fix.** The guard applies only to a terminal. A replacement character is accepted in a file that is valid UTF-8.

**Test.** "variables" in `TestALimitedTokenKeepsToWhatIsItsOwn`.
