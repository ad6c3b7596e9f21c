# Breaking the domains' hints, and a second reading of the fleet's tests

Topic: Tests and measurements. A tester, a model, found four ways for a moved domain to reach its old app, and reopened two bugs that had been closed while they still showed.

## Second reading

| Change | Verdict |
|---|---|
| `pool_keeps_growing.py` deleted, and its bug closed | **Restored and reopened** as partly fixed. The script still shows it: 301, 1,012 and 1,588 descriptors |
| `https_test.go`, and joining-node-speaks-no-tls closed | **Reopened** as partly fixed, and the mark of an expected failure restored. The handshake that stood for the bug still fails |
| bulk-deploys closed | Stands. Its long test moved, and now fails on any repeat. The run in which deploys timed out was not made again, and mass joins are still shown on one machine only |
| `recover_test.go` | As strict. The refusal for silent nodes moved from the listing to the recovery, where it is asserted with the nodes' IDs |
| `full_test.go`, `directory_test.go` | As strict, and stricter |
| `TestMachinesFillInProportionToFreeSpace`, `TestOnlyRealImbalanceMovesReplicas` | The same bound, and more cases. The order among lighter nodes is now checked only through the doubling's outcome |
| `TestAFleetsRunOutlastsItsMachines`, 4 to 6 minutes | Stands. The run gained a storm and an audit of up to 2 minutes, and three assertions. Its second machine now dies in that storm. Read, not run |
| `awaitShardsInEveryZone` | Stands. It waits for the test's premise, and no assertion changed. A new cluster's shards do not bear a zone's loss in its first moments |
| Random socket names in `fdstate`'s scenarios | As strict |

## Found

[Three ways](../bugs/fixed/hint-reaches-old-app.md) in which the directory gave a domain out again without its stack's word, and [one through an earlier release](../bugs/fixed/earlier-node-removes-domain.md).

## What held, after the first three were fixed

Five nodes in namespaces ran for 200 s, while one or two at a time were cut off or one was paused. Six domains went back and forth between two apps each, a quarter of the time by `destroy` and a new deploy of the name.
Every node was asked for every domain. An answer was wrong unless its app could have had the domain during the request.

| | Moves | Answers | Wrong |
|---|---|---|---|
| Apps and static sites | 259 | 8,438 | 0 |
| Through a rolling upgrade from `193cba1` | 302 | 8,010 | 0 |

The two fault tests in `domains_test.go` passed 15 of 15 runs each, at loads of 60 to 300, in a `tmpfs`. One used a context for its last requests that its removal could have used up, and now takes a new one.
Both want exactly 503, which a [starved entry](../bugs/open/late-refusals.md) can miss.

## The CPU of `far`

Two clusters of 40 nodes started side by side, once. After 10 s those of `193cba1` had used 15.5 s of CPU, and today's 36.7 s. That is 0.5 s more a node, as is the 46 s by which 100 nodes differed.
The next 70 s, idle, took 7.2 and 10.1 s, with 27 and 41 descriptors a node. So the gap is mostly in the start. A profile of one start had 28% in making the sandbox's view: the copy of `/etc`, and the search of `/opt`.
That is not all of it, and the builds differed in cgo too.

## Not tried

Certificates of a moved domain were only read: one belongs to a host name and not to an app, so it cannot mislead a request. `far` was not run again after hints were cut to a second. The idle cost of 40,000 replicas was [filed](../bugs/open/many-replicas-idle-cost.md), not measured.
