# An app with a full Unix socket boots at its wake.

Status: open. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node had paused a child's output. Only 219,264 of 229,376 bytes went back in. It depends on how the writes fall:
one later run, on a busy machine, did not show it.

**Cause,** from reading. `openUnixPair` in `engine/fdstate/unixopen.go` refills in other pieces than the writer's, under the ordinary send buffer.

**Test.** `images/full_unix_socket_boots.py` in `test/known`, expected to fail.
