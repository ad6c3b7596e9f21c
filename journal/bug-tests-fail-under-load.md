# Some tests can fail on a busy machine, and the chaos tests have come close to their time limit on an idle one.

Status: partly fixed. Rank C11.

From the developers' own runs; they are models. It is known bug 48.

| Test | What is known |
|---|---|
| `TestAHandshakeStartsReadingAndWakesNothing` | The product was wrong: [fixed](bug-stale-disk-estimate.md) |
| A test of usage totals, in which a home counted as silent just after a restart | It went with its feature, which was [not released](unreleased-work.md) |
| `TestAStormAfterAPackageUpdateIsWarm` | It failed 1 run of 2, on 503s while benchmarks used the same disk. A congested disk may rightly refuse |
| `TestAFleetsRunOutlastsItsMachines` | It failed under load. The cause is not known |

The last two run only in `make test-long`, and are unchanged.

At a load of 150 to 290 on 32 cores, four tests of `test/chaos` failed on unanswered requests, deadlines and booted stacks, though no write was lost, doubled or stale.
`TestUnusableImageGivesAColdStart` took 11.4 s of its 10, and `TestNameOfALostAppCanBeFreed` found the directory too slow. Their limits are the product's promises, and are unchanged.

**One slow run on an idle machine is not explained.** `test/chaos` usually takes 150 s, and once took 437 s. Its tests make faults until every kind of call has been answered, and fail after 480 s.
The fill of two volumes at 200 IOPS between power cuts has been slow before, but that run's log was not kept, and it may have been a stall of the product's.
We raised the limit to 30 minutes, and took that back when a second reader, a model, found it looser: the limit is the test's main bound on progress. Next, run it with `-v` until it is slow, and see which call is missing.
