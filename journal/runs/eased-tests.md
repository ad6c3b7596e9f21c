# The tests that were eased before `62b2aab3`

Topic: Tests and measurements. CI now runs the quick scripts of open bugs, and the chaos tests can fail on nine more promises. Most eased tests are as they were released.

A second reader, a model, checked the table and corrected six rows. It compared the rows from the fleet's to the checker's only with earlier notes.

| Test | At `193cba1` | At `62b2aab3` | Now |
|---|---|---|---|
| Scripts of open bugs in CI | Two | None | Those that take under a minute and starve nothing. An empty list fails. Five may pass there without showing their bug, and must show it under `long` |
| A script whose bug does not show | It passed, and said so | Five skipped | It passes, and says so |
| Deadlines in the chaos tests | Six ignored | Ten ignored | [Judged](../bugs/fixed/chaos-ignores-checks.md), but `wake-time` never fails, and a starved second excuses six. The seed is still 1 |
| A starved node's request with no outcome | Logged | Logged | Logged by its bug's name, as a race |
| Go tests of open bugs | Mostly the same | Passed only while the bug showed | They assert the right behaviour, through `internal/known` |
| The paging policy | Under 175 reads, in an eighth of the heap | Under 233 faults, in a 32nd | Also under 175 faults, as an expected failure. That is not the old bound |
| Wakes to learn a route of 400 pages | Three | Five | Five. A miss of three is logged, as a race |
| A freeze in unit tests | 2 s | 2 s of calm time | Unchanged |
| Tests and clusters at once | All of a package | A quarter, and two | Unchanged |
| The fleet's fault | Silence, 217 s, no miss | Resets, up to 266.5 s, some misses | Unchanged, and not run |
| Packets behind an unread reset | Memory kept | A clean stop | Unchanged |
| A timer's lateness | 1 s | Plus its saves and wakes | Unchanged |
| Four fault tests of images | The default path | Forced paging, with twins | Unchanged |
| The proxy's deadlines | Real time | Four in fake time | Unchanged |
| The checker's excuses | | New ones for floods, reboots and jobs | Unchanged |
| Three removed guards | No cases | Any of 100 seeds may catch them | Unchanged |

`TestAPointOutlastsAKillInItsMarkAndReachesARebuiltReplicaWithItsRelease` moved its app to a rebuilt replica as soon as that had the data. Under load it was then still a learner, to which `move` rightly refuses to go. The test now also waits until it votes.
A second reader, a model, accepted that, and the other tests that changed with the fixes.
