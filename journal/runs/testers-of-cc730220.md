# Testers against the first fixes after `53947997`

Topic: Tests and measurements. Models who wrote none of the code tried the new rules for sites, deploys and timed work. Most finds were the fixes' own regressions.

## Sites, deploys and restores

Each find showed in its one run, and its control did not. No data was lost.

| Find | Cause | Now |
|---|---|---|
| An app that builds its server into `dist/index.js`, beside Vite, was published as a site | A `main` that is not built yet counted as undeclared | Refused, with the line to add |
| A live server whose `start` also runs Vite was replaced by a site | The script was judged by its last command | Refused |
| After a maintenance page, an unchanged server became a site | Detection went by the current release | It goes by whether any kept release is a server |
| `DJANGO_DEBUG=True` became empty, which `!= 'False'` takes as on, and `int()` fails on | No value is off for every app: `False` and `0` are on for one that tests for any text | The deploy asks once |
| The file of an earlier `--env-file` was published by the next deploy | Only this deploy's file was known | A file that assigns one of the app's values is left out |
| With a build step, ignored files were published behind links, and in a `public` that webpack writes into | They were taken for the build's input | Left out of all that the site's folder reaches |
| `--search-path pubilc` changed a view's result | PostgreSQL passes over a schema that does not exist | Refused |
| The rule on 403 barred a rollback, and a maintenance page a fresh checkout | | [Both pass](../design/order-of-deploys.md) |
| A variable that moves from `.env` to `.env.production` keeps its old value | The app keeps a variable that a deploy does not mention, as the manual says | Unchanged: nothing tells it from one of an earlier `--env-file`. `env unset` removes it |

What held: ignored files without a build, real Vite's modes, forks' builds in Node, Go and Python, overlapping deploys beside a rollback, a kill and a rewind, `restore --redis`, `init`, and a half-upgraded cluster.
With the home's disk at 2 MiB/s, `prepare-reboot` and a drain kept a cache of 50 MB, and one request waited 25 s.

Not tried: the package and systemd; real Django, Rails, Gin and webpack; a kill within a restore's swap.

## Timed work

Tried at `a6d84911`. A timer stood in for each scheduler, since the node reads only manifests. Each script's control was right.

| Find | Shown | Cause | Now |
|---|---|---|---|
| A `clock:` line slept beside a BullMQ worker that forks, a server whose children take jobs, or a Sidekiq of the web line | 9 of 9 | Lines and takers were only counted | [Each line needs a taker of its own](../design/timed-work.md) |
| Celery, huey and django-q2 slept in silence when the web line started them | 1 of 1 | They were on no list | They and their like keep the app awake |
| So did node-cron in an npm workspace | 2 of 2 | Only the top folder was read | Four more levels are read |
| In a thread with its own `env`, `process.cpuUsage()` fell from 477,185 to 8,519 at a wake, and prom-client ended the app | 3 of 3 | The shim came only through `NODE_OPTIONS` | [It passes itself on](../bugs/fixed/node-cpu-time-runs-back.md), also to children |
| `sleep_anyway` stayed on after its line was deleted, and `deploy` said nothing | Once, with no script | A setting outlives a deploy that does not mention it | It still does, and each deploy says what is skipped |

What held:

- An app that names node-cron ran on unasked after a sleep, a crash, a move, a rewind, a rollback, a restore, `env set`, a failed deploy, `--no-start`, a fork with schedules on, `--sleep-anyway=false`, and the death of one node or all. So it did after an upgrade from `53947997` and a restart.
- pg-boss, APScheduler in a file with a BOM and CRLF, and robfig/cron in a built release were found.
- Apps with only a real BullMQ or Sidekiq worker slept, also after a wake, and stayed awake with a `clock:` line. prom-client lasted three wakes in a thread that inherits its `env`.
- A reading of the split of `internal/host`, old beside new, showed no slip. Of backups only the interfaces were read.
- No write to PostgreSQL, a durable Redis or `/data` was lost: 2,627 were confirmed through 25 kills of parts, 3,111 through a rolling upgrade with 3 kills, and 2,198 while room came and went.

Not tried: the change for short disks, images, sidekiq-cron, and the real Celery, node-cron, pg-boss and APScheduler. One lead is open: a node logged "replica's data is damaged" on a disk that had only been full.

## Short disks

At `7ba06d74`, on sized tmpfs. No confirmed write or mark was lost, of 11,241 writes with a short home, two short disks, room that came and went, and a follower that was behind, each beside kills.

| Find | Now |
|---|---|
| Amid an upgrade, one app filled an old follower, and an app at home there lost its cache | An old node keeps its say on writes |
| Three seconds with 200 MiB free on a home cut a long request and a command | The hand-over is called off when room returns |
| A replica that gave up its copy never moves | [Fixed later](../bugs/fixed/emptied-replica-never-moves.md) |
| An app that has outgrown a follower is down while another node restarts | [Closed later](../bugs/fixed/outgrown-app-has-no-spare.md) |
| A second shortage leaves an app on its short home | [Open](../bugs/fixed/short-home-keeps-app.md) |

"Replica's data is damaged" is also logged when a copy is given up on purpose, which probably explains the lead above. Not tried: real file systems, lost unsynced writes, the archive, and partitions.

## Kernels

At `17ad9303`, with faked kernel names. No cache value was stale and no image ran twice, beside deploys, rewinds, forks, restores, moves, kills, a half-finished upgrade and 280 s of random reboots under load.

| Find | Now |
|---|---|
| On a prepared node, 16 of 24 requests that called an idle sleep off got 500: Redis had been stopped for its keys, under an app that ran on | Only a sleep that holds requests keeps both images and keys. Any other there is a clean stop, as in `53947997` |
| After a kernel that could not run the images, unlogged tables were empty, where a clean stop had kept them | A stack with such a table is stopped cleanly |
| … and the app had had no stop signal | That is the price of keeping its image. `--stop` gives the signal |
| A sleeper that is moved onto a prepared node has no keys saved | [Fixed later](../bugs/fixed/moved-to-prepared-node.md) |

The simulation still takes the path of `--stop`, so keys beside images have not met its faults. Not tried: full disks, damaged keys, an older Redis and power cuts.
