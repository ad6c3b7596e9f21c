# A WebSocket or upload whose entry was cut off kept its app awake for minutes.

Status: fixed. Rank C.

**Found by** a tester, a model. The visitor got a reset after 3 s. The app still sent to nobody 200 s later, and `sleep` and `move` failed.

**Cause.** An entry watches the home, but the home left its end of the stream to TCP, which tries for a quarter of an hour.

**Fix.** Every stream between nodes ends once the other machine's kernel has acknowledged nothing for 10 s, and two retransmissions or probes. An idle stream is probed after 5 s.

| Other option | Why not |
|---|---|
| The home watches the entry, as API calls do | It costs each request a watch, and an entry that is starved for 3 s would lose its requests. A kernel answers for a starved program |
| `TCP_USER_TIMEOUT` | It also ends a stream whose reader is merely slow |

**Cost.** One `getsockopt` for each open stream every 2 s, and nothing while there is none. Behind a window that has long been shut the probes are up to two minutes apart, so such a stream ends later.

**Test.** `TestAStreamEndsWithItsOtherMachineButNotForASlowReader`.
