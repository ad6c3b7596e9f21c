# A request that came just after its app's home had died got a 502 that was not safe to retry

Status: fixed. Rank C9.

**Found by** the developers, who are models, as known bug 42. The proxy tester, a model, wrote `proxy/sent_to_dead_home.py`.

**How it showed.** 17 of 2,022 requests that began after a kill of the home got 502, over three kills.

**Cause.** A home that had answered within 20 ms got requests unasked, and a killed process's sockets still take them.

**Fix.** The shortcut is gone. A request leaves only after the home has answered a ping that was sent after the request came. Joining a ping that is under way is not enough, since
its answer may be the home's last; such a request waits for the next, which all that wait share (`AnswersAnew`).

**What stays.** A home that dies between the ping and its answer leaves a 502: the entry cannot know whether the app acted.

**Cost.** One to two round trips between nodes for each request that does not enter at its home. See [the figures](../fixed/shared-app-connections.md).

**Test.** `TestRequestWaitsForTheSuccessorOfAHomeThatIsDying`, which no longer pauses before its second request.
