# An image's files in `/data`, `/tmp`, `/run` or a linked `/etc` are hidden from its app.

Status: partly fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/image_files_hidden.py`).

**How it showed.** A seed database that was copied to `/data` was not there.

**Cause.** The sandbox has folders of its own at those places.

**Fix.** `deploy` names each such folder that holds a file with content. It is no refusal, because common images leave build litter in `/tmp` and `/run`.

**What remains.** The files are still hidden; nothing seeds `/data` from an image.

**Test.** `TestFilesThatASandboxCoversAreNamed`. `containers/image_files_hidden.py` in `test/known` shows what remains, and is expected to fail.
