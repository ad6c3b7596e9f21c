# The tests that were eased before `62b2aab3`

Topic: Tests and measurements. CI now runs the quick scripts of open bugs, and the chaos tests can fail on nine more promises. Several eased tests are still looser than they were.

The verdicts are those of a second reader, a model that wrote none of these changes. It read their code, and took the first two columns from earlier entries. "Accepted earlier" is the verdict of another such reader.

| Test | At `193cba1` | At `62b2aab3` | Now | Verdict |
|---|---|---|---|---|
| A freeze in unit tests | 2 s | 2 s of calm time | Also, however busy the machine is, 2 s of the tracer's own work and needless pauses | Stricter than at `62b2aab3`, but still **looser** than at `193cba1` |
| Tests and clusters at once | All of a package | A quarter, and two | Unchanged | **Looser**: no test with a quota stands in |
| The fleet's fault | Silence, 217 s, no miss | Resets, up to 266.5 s, some misses | `scripts/check-fleet` has the old terms, on one machine | As strict. [Its second run missed only `wake-time`](fleet-on-old-terms.md) |
| The fleet's cold sleeps | Checked in full | Weakened for the one whole run | Checked in full in that script | As strict. None failed in the second run |
| The paging policy | Under 175 reads, in an eighth of the heap | Under 233 faults, in a 32nd | Also under 175 faults in an eighth, as an expected failure | The old bound |
| Wakes to learn a route of 400 pages | Three | Five | Five. A miss of three is logged, as a race | The old bound, but it cannot fail |
| A burst of missed ticks | Forbidden | No test | Forbidden for the kernel's timer. A program's own loop may catch up, but not outrun the clock | As strict for the timer, **looser** for the loop |
| Packets behind an unread reset | Memory kept | A clean stop | Unchanged | **Looser** |
| A timer's lateness | 1 s | Plus its saves and wakes | The same, but the sleep is doubled until it is twice as long as those | An uncounted sleep now always fails. **Looser** about lateness |
| Four fault tests of images | The default path | Forced paging, with twins | One more twin, for reads that hang | Accepted. The pager's twin test is unchanged |
| The proxy's deadlines | Real time | Four in fake time | Also in real time, under `long` | As strict only there, where it passes. The harness's wait is unchanged |
| The checker's excuses | | New ones for floods, reboots and jobs | [Two more](../design/checker-kinds.md), for new loads | Accepted: neither applies to a test in CI |
| Three removed guards | No cases | Any of 100 seeds may catch them | That seed must also pass with its guard | Stricter, by reading |
| Three tests of `cluster` on a quarter of a core | | 11 of 12 | The full node's and the wiped disks' 20 of 20, `TestRepairLeavesATenthOfADisk` [19 of 20](testers-of-5ca15c95.md#long-tests) | As strict. The last is **not fixed** |
| `TestCleanStops` | 2 s for a freeze | Calm time | As for any freeze, above. 20 of 20 on a quarter of a core | Likewise |
| Scripts of open bugs in CI | Two | None | Those that take under a minute and starve nothing. An empty list fails. Five may pass there without showing their bug, and must show it under `long` | Accepted earlier |
| A script whose bug does not show | It passed, and said so | Five skipped | It passes, and says so | Accepted earlier |
| Deadlines in the chaos tests | Six ignored | Ten ignored | [Judged](../bugs/fixed/chaos-ignores-checks.md), but `wake-time` never fails, and a starved second excuses six. The seed is still 1 | Accepted earlier. Misses are planted in a record, and under `long` in real nodes |
| A starved node's request with no outcome | Logged | Logged | Logged by its bug's name, as a race | Accepted earlier |
| Go tests of open bugs | Mostly the same | Passed only while the bug showed | They assert the right behaviour, through `internal/known` | Accepted earlier |
| Real-time threads | | Skipped where none is allowed | They want the kernel's own answer, and `long` wants it to be yes | Stricter |
| The checker's gaps | | No fork's `destroy`, few `jobs`, endless tries of a lost point, no durable cache | It judges the `destroy` and gives a lost point up. `scripts/check-promises` has a calm part, and one with a durable cache | Stricter |
| Testers' scripts that miss their fault | | Seven | Unchanged | **Not mended** |
| Fault tests on a busy machine | | They failed | A failed run ends with its causes, and keeps its logs | [They still fail](../bugs/open/tests-fail-under-load.md) |
| `make test-long` | | Never passed | [Most of it ran](testers-of-5ca15c95.md#long-tests) | **Not passed** |
| The last check | | 25 of 30 minutes | The checker can also restore from the archive | The other unchecked loads remain |
| Eight fixes | | No tests | Each has one | They pass. This reader did not see them fail without their fixes |

`TestAPointOutlastsAKillInItsMarkAndReachesARebuiltReplicaWithItsRelease` moved its app to a rebuilt replica as soon as that had the data. Under load it was then still a learner, to which `move` rightly refuses to go. The test now also waits until it votes.
A second reader, a model, accepted that, and the other tests that changed with the fixes.
