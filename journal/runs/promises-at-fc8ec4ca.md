# The check of all promises, at `fc8ec4ca`

Topic: Tests and measurements. None of 213,341 acknowledged writes was lost or doubled, and no answer was stale. Of 44 promises only `wake-time` was broken. The mixed faults ended themselves after 19 of their 30 minutes.

The tester is a model that wrote none of the code, and the labels and verdicts are its own. Each load ran once, with seed 14890 unless stated, and no limit was changed.
Four lanes had 8, 4, 4 and 4 cores of a 32-core machine whose mean load was 54, with disks in memory. The mixed faults' cores were 43% busy, and some task waited for one 19% of the time. For `kinds` that was 74% and 55%.

| Load | Time | Steps | Requests | Writes | Longest outage | Wakes over 500 ms |
|---|---|---|---|---|---|---|
| `faults`, on six nodes in three zones | 19 min | 52 faults and restarts, 18 drains, 211 deploys | 159,848 | 67,934 | 6.9 s | **6 of 105** |
| The same with 13 named kinds, chosen to make up for its early end; seed 14891 | 9.5 min | 22 faults, among them a wipe and two lost zones | 77,791 | 35,379 | 6.7 s | **3 of 60** |
| `kinds` | 30 min | 62 faults, 17 drains, 148 rewinds, 60 apps from the archive | 58,070 | 30,305 | 5.6 s | **5 of 77** |
| `upgrade`, from `53947997` | 4 min | 9 restarts of five nodes, 42 deploys | 22,714 | 11,810 | 3.5 s | 0 of 33 |
| `--faults zone-restart,zone-restart,zone-loss,drain-restart` | 7 min | 8 restarts and 4 losses of a zone, 7 drains | 35,778 | 15,120 | 5.1 s | **2 of 23** |
| `planned` | 9 min | 32 restarts, 2 reboots, 10 faults | 64,225 | 28,656 | 6.9 s | 0 of 35 |
| `demote` | 4 min | 20 kills | 20,275 | 9,369 | 2.3 s | 0 of 29 |
| `calm` | 5 min | No fault; 66 deploys, 114 moves | 35,205 | 14,768 | 6.5 s | **2 of 120** |

The named loads have the flags of `scripts/check-promises`. Writes are rows and synced appends. Wakes are those from images with no fault in force: with the restarts, the upgrade's p99 was 1.6 s. The checker also counts a request that is slow on purpose as an outage.

**The mixed faults did not run unbroken for 30 minutes.** The lab ended them since `roll` named one node while another was paused. A drain had emptied the first, so [the lab's check is probably wrong](../bugs/fixed/roll-check-ignores-placement.md).
The record up to then was audited and judged. That run was not repeated.

## The brief's promises

| Promise | Verdict |
|---|---|
| No acknowledged write is lost, and every read reflects them | Kept |
| One copy of a database accepts writes | Kept |
| A request is forwarded once, or refused within 5 s | Kept. The slowest of 10,116 refusals took 4.8 s. As [the manual allows](../../docs/guarantees.md#what-is-not-promised), 675 got 502, and those sent to a dead or paused proxy got nothing |
| The cache never goes back | Kept |
| A wake takes under 500 ms at p99 | **Broken:** 18 of 482. The loads' medians were 46 to 133 ms |
| An unusable image leads to a boot within 10 s | Not judged. The slowest boot for any reason took 8.1 s |

A second judge of 89 lines, which shares no code with the checker, read all eight records. It sought lost, doubled and unsent rows and appends, two writes with one count, stale reads of the database, file and cache, a cache that came back, and requests that arrived twice or after a refusal.
It found none, and it reported each of six faults that were planted in a copy of one record.

## The manual's promises

The checker judges 44 of [the guarantees](../../docs/guarantees.md). Each had cases in some load, and all but `wake-time` were kept in every load.

| Broken [in mid-round](promises-at-1bb02dc5.md) | Now |
|---|---|
| `takeover` | Kept: no outage passed 6.9 s |
| `restarts` | Kept, also in nine restarts of a whole zone |
| `planned` | Kept |
| `wake-time` | **Still broken** |

The machine was far less busy than then, so this does not show that starved nodes do better.

| New promise | In `kinds` | In a script of 45 checks, on the package's program |
|---|---|---|
| Settings | | Eight changes beside 1,526 requests failed none and lost no count. They outlived a kill of the home. Bad ones were refused |
| References | | They followed a replaced `DATABASE_URL`, a rollback and a fork, and outlived a kill and a rewind |
| Accounts | 6,135 apps reached, each by its owner | Roles, ceilings, expiry, revocation and another account's token were refused as stated |
| Suspension | None of 3,384 visits was served | After `resume` the app woke from its image |
| Audit | 68,690 searches for a line, most of them repeated | All 40 lines outlived a node, and none held a secret |
| Usage | 1,478 bills never shrank or counted too much | It counted exactly 1,527 requests, and outlived a kill and a `destroy` |

## The slow wakes

| Wakes | Took | What they met |
|---|---|---|
| 3 | 6 to 17 s | The request itself filled the volumes, which [the checker counts](../design/checker.md). It was held for 30 to 81 ms |
| 8 | 0.6 to 1.6 s | A drain. In six the run was starved for over half of the time |
| 1 | 6.7 s | A drain, with a sleep, a move and a backup of the same stack. [It was not starved](../bugs/open/drain-holds-a-stack.md) |
| 3 | 0.5 to 0.8 s | Starvation, in `kinds` |
| 2 | 0.6 and 0.7 s | A sleep and a move that were ordered, in `calm`. Not starved |
| 1 | 0.5 s | A flood of another stack. Its database took 510 ms to be rebuilt |

These apps are small and their disks are memory. [The storms](../bugs/open/wake-target-missed.md) are the real test of the 500 ms.

## Releases, demo and package

- Under each of the six releases an app slept on three nodes. It then woke twice from its image under `fc8ec4ca`, with its memory, cache, row and file.
- All 22 tests of `test/ops` and `test/compat` that start an earlier program passed, with the tag `long`. The rolling upgrade from `8e5cc0a`, which failed in mid-round, is among them.
- `TestHundredCycles`, `TestLongSleeps` and `TestVisitsRaceManySleeps` passed for Node, npm, gunicorn, asyncio, SQLite and Go. So did the test of the JVM's collectors.
- `make demo` and `make deb` passed in a fresh clone. The package was unpacked, the clone was deleted, and the program passed `doctor` and the 45 checks.

## Not checked

- Real disks, large heaps, storms, clock jumps and more than one machine.
- The package's scripts and its service, since it was not installed.
- The parts `planted` and `simulation`. The long tests' Puma, PHP, Java with JDBC, current Node, Redmine and Miniflux, and their month of sleep.
- Proof of domains, HTTPS, builds, renewals, `db upgrade`, usage's 2%, and the real 5 minutes before a demotion.
- `make test`, and [the testers' scripts](finds-at-fc8ec4ca.md), which others ran.
