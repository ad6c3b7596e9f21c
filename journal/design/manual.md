# The manual: what was cut, and where it went

Topic: Tests and measurements. The README, the manual and the changelog went from 54,000 words to about half, by giving each fact one place. Stands: yes.

## The problem

Each fixed bug had added a sentence to the page that it touched, and each measurement a table. At `441b5d3e` the three held 53,979 words by `wc -w`, without `openapi.json`.
There was no tutorial, and the README compared two commit hashes. No test ran its commands: one of them cloned a repository that no test could reach.

Some of it had gone wrong unnoticed. The manual gave the format level as 6 where it is 7. Its table of formats said "this release" for formats of `62b2aab3`. The changelog had two entries twice.

## The rule

A sentence stays in `docs/` if a program or an operator acts on it: a variable, a path, a status, a limit, a promise or a step. Otherwise:

| It was | It went to |
|---|---|
| A default or a flag | `--help`, which had it already |
| A refusal whose message says what to do, such as a bad name, `*/2` beside a weekday, `PWD`, files in an image's `/data`, a dump's search path or a later `pg_restore`, and a Redis file that does not load | That message, which was read in the source before the sentence was cut |
| A rare field of the JSON | `openapi.json`, which is generated |
| The exact rule of a heuristic, or how something works inside | The last sections of that decision's page, word for word. The manual keeps what follows from it, and often a link |
| An earlier run, or the release beside today's code | [Earlier figures](../runs/earlier-figures.md#the-manuals-figures-at-441b5d3e) |
| A line under "Fixed" or "Speed" in the changelog | [The bugs' pages](../README.md#bugs), and `git show 441b5d3e:CHANGELOG.md`. Those that asked for a step moved to "Upgrading" |

The promises and the table of faults in `guarantees.md` were left word for word, since the checker and its reports go by them.

| From | To these pages |
|---|---|
| `deploying.md`, `builds.md` | [whose-variable](whose-variable.md), [asking-the-app](asking-the-app.md), [backups](backups.md), [detection-and-builds](detection-and-builds.md) |
| `apps.md` | [wake-for-work](wake-for-work.md), [sleeping-through-noise](sleeping-through-noise.md), [writable-folders](writable-folders.md), [durable-cache](durable-cache.md), [life-cycle](life-cycle.md) |
| `history.md`, `volume.md`, `replication.md`, `usage.md` | [points](points.md), [volume](volume.md), [log-per-stack](log-per-stack.md), [request-log](request-log.md) |
| `proxy.md` | [requests](requests.md), [proxy](proxy.md), [overload](overload.md) |
| `compatibility.md`, `capture.md`, `security.md` | [time-asleep](time-asleep.md), [descriptors](descriptors.md), [engine](engine.md), [sandbox](sandbox.md) |
| `images.md` | [paging-policy](paging-policy.md), [image-format](image-format.md), [moving-while-it-runs](moving-while-it-runs.md), [pacing](pacing.md) |
| `cluster.md` | [old-disks](old-disks.md), [even-placement](even-placement.md), [platforms](platforms.md), [one-short-disk](one-short-disk.md), [recovery](recovery.md) |
| `operating.md` | [archive](archive.md), [accounts](accounts.md), [certificates-ahead](certificates-ahead.md), [node-and-tenants](node-and-tenants.md) |
| `performance.md`, `testing.md`, `architecture.md` | [benchmark](benchmark.md), [test-lanes](test-lanes.md), [format-level](format-level.md), [ownership](ownership.md) |

Sleep and jobs, backups, the archive and recovery got pages of their own, because each is a task that was buried in a long page. No page was renamed.

To find what a rewrite by hand had dropped, a script listed each word in backticks that the old pages had and that neither the new ones, `openapi.json` nor `--help` has. That brought back six facts that programs depend on, such as `SO_PEERCRED` and `/data/.next-pages`. It cannot see a lost sentence without such a word.

## Commands that are run

`test/ops/manual_test.go` runs each indented line of the README and the tutorial in one shell, in a folder that looks like a built checkout. Output is fenced, so it is not run. Three things differ from a reader's run: the ports are free ones, `make demo` skips the build, and `make test` is only planned, since it is what runs the test.

The tests start the real `tidewell dev` and the real demo. A cluster from the harness would have been quicker, but would not show that a second terminal finds it.

## What is left

The comparison with CRIU is of `2d196383`, and the README says that it is earlier. `docs/figures.csv` names the commit of each row of the plot.
