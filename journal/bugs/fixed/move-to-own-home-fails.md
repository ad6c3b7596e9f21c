# `move` to the node that is an app's home already fails while requests keep coming.

Status: fixed. Rank C.

**Found by** a tester, a model, in [the check of `1bb02dc5`](../../runs/promises-at-1bb02dc5.md).

**How it showed.** With about 15 short requests a second, 10 of 10 such moves ended with "a request cancelled the sleep", and 20 of 20 moves to another replica succeeded. No request failed.
So a script that repeats a move whose answer it has lost gets an error, though the app is where it should be.

**Cause.** `MoveTo` in `internal/stack/adopt.go` holds requests only if the target can take a draft. For any other it orders a plain sleep, which the next request cancels. By reading, the same holds for a replica without room for a draft.

**Fix.** A move that a request has cancelled succeeds if a quorum confirms that the stack is where it was to go. It still tries to sleep first, since scripts move an app home to have it asleep there. So beside a WebSocket it takes 10 s.
A move to a replica without room for a draft still yields to a request: to hold that for a whole save and copy would be worse.

**Test.** `TestMoveToTheHomeSucceedsBesideRequests` in `test/e2e`.
