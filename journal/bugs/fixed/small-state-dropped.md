# A sleep silently dropped empty packets, a UDP error, multicast groups, socket filters and a folder's attributes.

Status: fixed. Rank B.

**Found by** the memory tester, a model: `memory/small_state_dropped` and two of its leads. The manual had groups and filters as limits.

| What was gone after a wake | Cause | Now |
|---|---|---|
| Empty packets at the end of a queue | The save stopped when no bytes were left | Kept. Credentials tell them from the end of file |
| A UDP socket's `ECONNREFUSED` | Only `POLLIN` was looked at | Kept: the wake has a datagram to port 0 refused. Refusing the state would have stopped apps that send metrics to nobody |
| Multicast groups, socket filters | Never read | A clean stop. No call lists a socket's groups, but `SO_MEMINFO` shows their memory |
| A folder's extended attributes in `/tmp` | Only files were checked | A clean stop |
| A time after 2262 there | Nanoseconds overflowed | A clean stop |
| The mark on urgent data of a Unix socket | Never read | The save waits |

**Cost.** An app that is in a multicast group boots at each wake.

**Tests.** `TestEmptyMessagesSurviveSleeps`, and a case for each of the others in `TestStateSurvivesSleeps`, `TestUnsupportedStateIsNamed` or `TestPassingStateIsBusy`.
