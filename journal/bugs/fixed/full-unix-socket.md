# An app with a full Unix socket boots at its wake.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node had paused a child's output. Only 219,264 of 229,376 bytes went back in. It depends on how the writes fall:
one later run, on a busy machine, did not show it.

**Cause.** `openUnixPair` in `engine/fdstate/unixopen.go` refills in other pieces than the writer's, under the ordinary send buffer.

**Fix.** The bytes go back through the largest send buffer, and the socket then gets its own size again. The save tries the same on a pair of its own, and waits if they would not fit.

**Test.** `TestStateSurvivesSleeps`, case `full_unix_sockets`. The find was `full_unix_socket_boots`.
