# The tests that were eased before `62b2aab3`

Topic: Tests and measurements. Five checks that could not fail now can, and two old bounds are back as expected failures. The other eased tests are as they were released.

| Test | At `193cba1` | At `62b2aab3` | Now |
|---|---|---|---|
| Scripts of open bugs in CI | Two | None | Those that take under a minute and starve nothing. An empty list fails |
| A script whose bug does not show | | Five skipped | It passes, and says so |
| Deadlines in the chaos tests | Six ignored | Ten ignored | [All are judged](../bugs/fixed/chaos-ignores-checks.md). The seed is still 1 |
| A starved node's request with no outcome | | Logged | An expected failure by its bug's name |
| Go tests of open bugs | | Passed only while the bug showed | They assert the right behaviour, through `internal/known` |
| The paging policy's faults | Under 175 | Under 233 | Under 233, and under 175 as an expected failure |
| Wakes to learn a route of 400 pages | Three | Five | Five, and three as an expected failure |
| A freeze in unit tests | 2 s | 2 s of calm time | Unchanged |
| Tests and clusters at once | All | A quarter, and two | Unchanged |
| The fleet's fault | Silence, 217 s, no miss | Resets, up to 266.5 s, some misses | Unchanged, and not run |
| Packets behind an unread reset | Memory kept | A clean stop | Unchanged |
| A timer's lateness | 1 s | Plus its saves and wakes | Unchanged |
| Four fault tests of images | The default path | Forced paging, with twins | Unchanged |
| The proxy's deadlines | Real time | Four in fake time | Unchanged |
| The checker's excuses | | New ones for floods, reboots and jobs | Unchanged |
| Three removed guards | | Any of 100 seeds may catch them | Unchanged |
