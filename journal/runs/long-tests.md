# The long tests, the fuzzers and a new user's steps

Topic: Tests and measurements. No loss and no wrong answer; two broken tests were mended, one small bug was found, and `make test-long` has not passed as a whole.

A model ran the tests that exist only under `-tags long` by name, on commits from `7d6deacf` to `9a450034` unless one is given. The machine was shared: a load of 100 to 670 on 32 cores,
up to 43% of steal, and stalls in which one `fsync` took 5 s. So no time here says anything of the product. Every run is listed, and a later pass does not cancel a failure.

## Passed at the first run

| Package | Tests |
|---|---|
| `test/ops` | Rolling upgrades from `8e5cc0a`, `4b00ab4` and `c14f7b6`; the image that `5369cf9` would misread; 1,000 apps back from S3; 3,000 deploys at once |
| `test/compat` | The three that begin under `c14f7b6`, `5369cf9` and `193cba1`; the JVM's collectors; a month asleep |
| `test/e2e` | All 8 |
| `test/faults` | All 16 |
| `test/chaos` | `TestPromisesHoldWhilePartsArePaged` |
| `test/seeding` | All 3, but **with 150 seedings**, not 3,000 |
| `test/bench` | 6 of 8 |
| `test/known` | 18 of 19 scripts, then 9 that were new or changed at `6d323da2` |
| `internal` | Those of `duplex`, `host/sandbox`, `cluster`, `cluster/placement`, `front/line`, `store/bucket` and `store/group` |

The rolling upgrade from `193cba1` is in `make test`.

## Failed

| Test | How | Then |
|---|---|---|
| `pool_keeps_growing.py` | It said that its bug had gone. Its app had lost the silent route when the script was deleted and restored | Mended. It shows the bug, and its control does not |
| `TestFreezesAllButNeverUndoAThreadsChoiceOfProcessors` | A freeze took over 2 s | Passed after `e6330a71`, which lets such tests wait |
| `TestEveryHeapIsSweptRight` | One 503 after 4.6 s | Passed, unchanged |
| `TestRealAppsSleepOnTheirOwnTimers` | [No `Tidewell-Wake` header](../bugs/fixed/wake-header-missing.md) | Passed, unchanged |
| `TestAStormAfterAPackageUpdateIsWarm` | A deploy lost touch with its node | **Failed again**, on the same missing header. Its second half has not run |
| `TestLongSleeps` | Twice, all 12 programs: a slow freeze, or a refused first wake | Passed with the nodes' folders in memory |
| `TestVisitsRaceManySleeps` | 13 of 24: nine 503s, three failed deploys, and one boot, on a node that lacked the images, seconds after a stall. Why it lacked them is not known | All 24 passed at `741e1a52`, at a load of 25 to 65 |

We first suspected that two minutes of sleep broke wakes, since `TestLongSleeps` failed twice at the same point. But three programs alone woke from such a sleep on the same disk,
and both times another cluster had begun to fail 12 s or more before these wakes.

`TestHundredCycles` was **cut short**, and had its folders in memory. Ten programs passed their 100 cycles, five of them at `741e1a52`. Redmine and Miniflux did not run.

## `make fuzz`

| Run, on two cores | End |
|---|---|
| `ab82834d` | Both workers of `FuzzRestorePoints` stood still for 20 s, in the stall that failed `TestLongSleeps`. The saved input passes in 0.03 s |
| `8083234e`, `TMPDIR` in memory | `FuzzDetect` hung on the path `cmd//…`, of which `fstest.MapFS` makes a folder that holds itself. No disk can, so the test now cleans its path |
| `5dd0c040`, the same | All 36 targets passed |

## A new user's steps

In a fresh clone of `f2ecbca6`, on a machine that already had the packages, `make demo` and `make deb` worked. The package's installation was only simulated.

The README's app, at its `8b8dec11`, deployed, answered, slept and woke from its image, and `status`, `logs` and `psql` worked. That was in a closed network:
Node 24 came from `--runtime-source`, and the packages from a mock registry. **The default source of runtimes was not tried**, and a user whose Node is older than 22 needs it for this app.
