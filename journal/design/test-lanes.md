# Running the tests in lanes

Topic: Tests and measurements. Why `make test` compiles first and then runs three pinned lanes, with each package's time before and after.

## The problem

CI had taken 42 minutes, and nobody had kept each package's time. A review sampled some tests on one core: a cluster test used half a core, and mostly waited.
So we first recorded a whole run. On this machine of 32 cores it took 21.6 minutes, with 130 minutes of processor time: six cores on average. We did not find out where the 42 had come from.
The linters, the unit tests and then each package under `test/` took turns.

## The design

`scripts/test` has it all.

- **Compile first,** on all cores and beside the linters. Neither has a deadline, and both would starve tests that have one.
- **Earlier releases come from Go's cache.** The harness exported each commit to a new folder, and the folder's name is part of the cache's key. With `-trimpath` it is not, so a later run only links. A folder of finished programs would have needed its own key, locks and clean-up.
- **Three lanes, pinned.** Pinning wastes the cores of a lane that has ended, but the race detector cannot starve a chaos run.
- **`GORACE=atexit_sleep_ms=0`.** Each child of a race build slept a second as it exited. The slowest case of `TestBehavesLikeAPlainFolder` fell from 56 s to 19 at most.
- **The longest unit packages start first.** `store/volume` used to start last, and end alone.

## Times

One run each, in seconds, both in fresh clones and beside other work. The load was about 10 to 16 in the first, and reached 113 in the second, so no package's change says much.

| | Before | After | Lane |
|---|---|---|---|
| Linters; after, also compiling | 126 | 83 | |
| `lab/sim` | 108 | 236 | `units` |
| `cluster` | 96 | 256 | `units` |
| `store/volume` | 125 | 163 | `units` |
| `host` | 98 | 179 | `units` |
| **All unit tests** | 472 | 506 | 12 cores, 6.4 of them busy |
| `test/chaos` | 197 | 308 | `steady` |
| `test/known`, `bench`, `compat` | 36, 30, 24 | 39, 23, 51 | `steady` |
| **That lane** | | 428 | 8 cores, 2.4 busy |
| `test/e2e`, `faults`, `ops` | 104, 123, 156 | 132, 168, 179 | `clusters` |
| **That lane** | | 487 | 12 cores, 5.4 busy |
| **`.ci/run`** | 1,294 | 586 | |

`lab/sim` and `cluster` size themselves by their cores: four processes for ten, and one cluster for two. The second run still lacked [two more chaos tests](excusing-starvation.md#reboots-and-paging).
The first compiled much that the second found in the cache. No test was lost: of the names that only the first run had, each had left the source or moved to another package.

## Not done

| Option | Why not |
|---|---|
| One queue of all cluster tests, 16 at once | The review had scaled its samples to 37, 25 and 18 minutes for `ops`, `e2e` and `faults` on one core. We began with two packages at once, but in turn they take 6.4 minutes, less than the unit tests. More at once would only load the one disk that all lanes share |
| Two clusters at once in `internal/cluster` | Its limit is there because they slow each other past the product's limits |
| More parallel model tests in `store/volume` | It no longer ends last |
| Lanes on fewer than 30 cores | A lane would have under seven, which we did not try |

## The quick tests

`make test-quick` no longer passes `-count=1`, and leaves out `TestAnExactBuild`, which compiles Go's runtime anew. On four cores the simulation then takes 37 s, and a second run of it and `cluster` comes from the cache.
The slowest package is `cluster`: 173 s with one cluster at a time, and 84 s in an earlier run on 32 cores, where it has two. So on a smaller machine a change beneath it still takes over two minutes.
Go does not see what a test builds by itself, so `lab/fleet` can pass from the cache after a change to the node. `make test` uses no cached result.

## The lanes as built

`make test` compiles everything first. With 30 cores or more it then runs three lanes side by side, each pinned to its own cores. With fewer, down to two, the packages take turns.

| Lane | Packages | Cores of 32 | Time |
|---|---|---|---|
| `units` | `cmd` and `internal`, under the race detector, three at once | 12 | 10.2 min |
| `steady` | `test/chaos`, `known`, `bench` and `compat`, which need cores to spare | 8 | 7.5 min |
| `clusters` | Every other package under `test/` | 12 | 12.4 min |

The times are of one `.ci/run`, which took 14 minutes in all, in a fresh clone with Go's cache filled.
