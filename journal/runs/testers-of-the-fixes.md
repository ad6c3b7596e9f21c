# Five testers against the fixes since `3674944e`

Topic: Tests and measurements. Models that wrote none of the code read the fixes and tried them on real nodes for half an hour each. Most of what they found was new, and one find lost data.

They ran each script against `3674944e` too, which tells a new bug from a gap. None of the new ones was released.

| Tried | At | Find | New | Now |
|---|---|---|---|---|
| Deploys, images, clients | `f39c4759` | [The old release was booted after the migration](../bugs/fixed/release-of-404s-goes-live.md), which lost a column | Yes | Fixed |
| | | [A second rollback went back to the bad release](../bugs/fixed/second-rollback-returns-to-bad.md), [waiting changes swapped](../bugs/fixed/waiting-changes-swap.md), [a changed switch was dropped](../bugs/fixed/changed-switch-is-dropped.md), [a failed migration went live](../bugs/fixed/failed-migration-goes-live.md) | Yes | Fixed |
| | | A maintenance page or an installer's log [moved the home](../bugs/fixed/image-moves-home.md), and [a sleep crashed a caching client](../bugs/fixed/client-cache-outlives-expiry.md) | Yes | Fixed |
| | | Gaps in the fixes for [volumes in `/data`](../bugs/fixed/data-holds-other-volumes.md), [code in `/data`](../bugs/fixed/image-in-data-keeps-old-code.md), [bundled servers](../bugs/fixed/site-publishes-bundled-server.md) and [cut answers](../bugs/fixed/close-hides-failed-answer.md) | No | Fixed |
| Quorums, stops, slow disks | `f39c4759` | [An heir without room stranded an app](../bugs/fixed/short-heir-strands-app.md) | Yes | Fixed |
| | | [A home that could not commit kept a sleeper](../bugs/fixed/starved-storm-boots-sleepers.md), and [an idle build pinned apps to a failing disk](../bugs/fixed/build-evicts-neighbours.md) | Yes | Fixed |
| | | [New event streams made a stop hold all requests](../bugs/fixed/late-event-stream-is-cut.md) | Yes | Fixed |
| | | [A deploy that stops first refuses requests while a long poll ends](../bugs/fixed/websocket-shortens-grace.md) | Yes | Kept, as the price of that poll's 30 s |
| Databases, archive, bills | `70e48d5a` | [`db upgrade` refused new keywords](../bugs/fixed/upgrade-changes-values.md), and [20,000 sequences took 17 s to recover](../bugs/fixed/sequences-go-back.md) | Yes | Fixed |
| | | Gaps in archived [suspensions](../bugs/fixed/restore-revives-revoked-token.md) and [bills](../bugs/fixed/restored-cluster-has-no-bills.md), and in the upgrade's trial | No | Fixed |
| | | A restore [computes columns again](../bugs/fixed/restore-recomputes-in-silence.md), or [reorders them](../bugs/fixed/restore-reorders-inherited-columns.md), in silence | No | Both are named now. The order is open |
| Jobs, and the repairs above | `3e0e18c3` | [Our advice for a cron line dropped half of it](../bugs/fixed/cron-comment-makes-command.md) | Yes | Fixed |
| | | [A caching client slows each wake](../bugs/open/tracking-client-slows-wake.md) | Yes | Open |
| | | [A backlog of pg-boss failed a fork](../bugs/fixed/boss-backlog-fails-fork.md) | Yes | Fixed, but it is slow |
| | | [A killed Celery worker strands its tasks](../bugs/open/killed-celery-worker-strands-tasks.md) | No | Fixed for a deploy, and otherwise open |
| Memory and drafts | `3e0e18c3` | [Held-back output](../bugs/fixed/output-escapes-cpus.md) made a job look idle, and an app lose its memory | Yes | Fixed |
| | | On a node of 1 GiB, [the room that is kept for the node](../bugs/fixed/memory-storm-stalls-nodes.md) stalled a lone app, had a build kill its neighbour, and [was named as an app's own limit](../bugs/fixed/small-node-kills-within-limit.md) | Yes | Fixed |

## What it teaches

The fixes that added a judgement of their own broke most: which release is better, which home an image means, when a node is short. Those that took one away, such as PostgreSQL's default WAL or a `postdeploy` that is only shown, broke least.
Each author's tests and the first finder's script had passed for every one of these.

## What held

- An old disk in a demoted pair, from before and from after the demotion: `remove` brought three apps back in 2 s, with every row.
- Ten rounds of overlapping kills, power cuts, reboots, cuts and full disks, three with nodes of `3674944e`: 1,914 confirmed rows, and no `recover`.
- `db upgrade` of some 40 kinds of types and definitions, and backup, restore and fork of a full database.
- Shared memory that is freed, forked and rewritten, through 49 sleeps and moves. A roll of 12 busy apps failed no request.

## Not tried

Wrong clocks, bills through crashes and idle months, build caches, `app.json`, file times, `roll --reboot`, placing by PostgreSQL's version, and the last repairs of heirs, memory and migrations.

## Leads

- `roll` asks every node about all others two or three times a turn, and stops at any tenant's own crash. It may never end on 3,000 nodes.
- With cgroups version 2, a lower limit for the node lowers the tenants' at the next wake, which kills at once.
- An heir that dies just after it was chosen leaves the freed disk outside the group. An heir's format level is not asked.
- One silent app keeps its account's bill out of the archive. `resume` with the store away succeeds, and a restore may bring the suspension back.
- A small app's move may wait 90 s for its turn behind a large draft.
- A live site is refused for `&& cp dist/index.html dist/404.html`.
- A sleeping server's range of pids is not seen when a command's is chosen, so they share it 1 time in 30.
