# A deploy that stops the old version first refuses all requests for as long as one slow request lasts.

Status: fixed. Rank C.

**How it showed.** With the flags of `TestChoresHoldBesideFullAndDamagedDisks`, at a load of 300, 1 of 7 runs had one stack refuse every request for over 10 s, each after 4.5 s. The first 27 came with no fault in force. A request that took 18 s had begun just before a deploy stopped the old version.

**Cause.** The old version served until the requests that were open at the start had ended. Those that began meanwhile were then waited for with all others held.

| Option | Verdict |
|---|---|
| Serve the held requests late, as in a drain | Nobody knows that the boot which follows will end, so a refusal could come after its 5 s |
| Wait for a moment without requests | A busy app has none |
| **Hold new connections for 1 s. If the old ones outlast that, serve on until they have ended, and try again** | Chosen: `host/lull.go`. An eviction's reprieves work alike |

**Cost and limit.** Each try can add 1 s to a request. After two reprieves, or once 30 s have passed, the version stops as before, so an app that always has a slow request open still refuses.

**Test.** `TestASlowRequestThatBeginsDuringADeployKeepsNoOtherWaiting`.
