# Three testers against the core, the clients and the operator's tools

Topic: Tests and measurements. Three models that wrote none of the code tried `07dca7de` on real nodes for an hour each. The log lost no confirmed write; the losses were in images and the archive.

They had the promises and the list of known bugs, and no word on what we thought safe. Each find has a script, and nearly each a control that passed. The machine was busy with other work.

## Finds

| Part | Find | Now |
|---|---|---|
| Core | [A crash took back a rename after `syncfs`](../bugs/fixed/rename-after-syncfs-is-lost.md) | Fixed |
| | An orderly stop cut [short event streams](../bugs/fixed/late-event-stream-is-cut.md), [downloads](../bugs/fixed/stop-cuts-downloads.md) over both versions of HTTP, and [HTTPS requests](../bugs/fixed/stop-cuts-https-requests.md) | Fixed |
| | [One WebSocket shortened a deploy's 30 s to 3](../bugs/fixed/websocket-shortens-grace.md) | Fixed |
| Clients | An image's files were lost from sight: [Java's home](../bugs/fixed/java-home-is-memory.md), [a home that moved](../bugs/fixed/image-moves-home.md), [a linked volume](../bugs/fixed/image-link-moves-volume.md), [volumes inside `/data`](../bugs/fixed/data-holds-other-volumes.md) | Fixed |
| | [An image in `/data` kept its old code](../bugs/fixed/image-in-data-keeps-old-code.md) | Fixed |
| | [A failed answer looked whole](../bugs/fixed/close-hides-failed-answer.md) | Fixed |
| | [Two versions with one pid ran a job twice](../bugs/fixed/same-pid-doubles-jobs.md) | Fixed |
| | [A client's own cache outlived an expiry](../bugs/fixed/client-cache-outlives-expiry.md) | Fixed |
| | [Commands have a `/tmp` of their own](../bugs/fixed/commands-have-own-tmp.md) | Open |
| | [A debugger went live](../bugs/fixed/unexpanded-switch-is-on.md), [a cron command needed the server](../bugs/fixed/cron-command-needs-server.md), [old Node did not boot](../bugs/fixed/old-node-cannot-parse-shim.md), [an empty variable was ignored](../bugs/fixed/empty-variable-is-ignored.md) | Fixed |
| Operator | [One rotten object stopped the archive](../bugs/fixed/rotten-object-stops-archive.md) | Fixed |
| | [A node of a lost cluster ended the restored one](../bugs/fixed/survivor-ends-restored-cluster.md) | Fixed |
| | [A drain forgot a point](../bugs/fixed/drain-forgets-waiting-point.md), and `status` denied one during a slow upload | Fixed |
| | A returned node's [last write](../bugs/fixed/returned-last-write-dropped.md), or [all of them](../bugs/fixed/returned-writes-not-offered.md), were not offered | Fixed |
| | [One node without the store stopped the roster](../bugs/fixed/cut-keeper-stops-roster.md) | Fixed |

## The record

One tester ran six apps on three to six nodes with ext4 disks, and judged the clients' record with a checker of its own. That checker was not tried on planted faults.
Seven runs had 187,883 calls, 81,015 of them over WebSockets and two-way streams, and 171 faults: kills, power cuts, pauses, frozen, wiped and old disks, cuts of nodes, zones and links, and orderly restarts. Two runs had nodes of `53947997`.

| Promise | Verdict |
|---|---|
| Durable and in order: PostgreSQL, durable Redis, appends, renames, `msync`, SQLite | Held for 121,061 confirmed writes, in six runs |
| Once or refused; no cut answer looks whole; a cache and memory never go back | Held |
| 503 within 5 s | Held in 1,199 checks |
| Takeover within 10 s | Held, but beside a second fault or a stop of all nodes |
| Calls go around a cut link | Held in 4,418 checks |
| A fault on neither home nor entry disturbs nothing | Held in 16,704 checks |

The seventh run ended with one node demoted and an old disk in the pair, and waited for `remove`. Its data was not read back. [A later tester](testers-of-the-fixes.md) made that state twice, and found every row.

## What else held

- Four Node clients of PostgreSQL and Redis, busy through 141 random sleeps, moves and marks: no error, loss, double or boot.
- 48 rewinds, restores, upgrades, backups, forks and drains beside two writers, 33 with a fault timed to them: nothing confirmed was missing from the app or its way back.
- A store slowed to 200 kB/s held up no verb.

## Leads that nobody has tried

- `Server.Shutdown` does not await upgraded connections, so a WebSocket may not get its 10 s when its entry stops.
- A stop whose hand-overs use up `--shutdown-grace` leaves the doors less than their 10 s.
- `STOPSIGNAL` is not read, so an image that saves only on `SIGINT` loses that at each deploy.
- Files of mode 0600 reach a persisted folder as 0644. `--image` with no folder drops the workers.
- A gateway's bare 404 counts as a missing object. `recover` remakes a lost account with the default ceilings.
- A crash between emptying the cache and a restore's swap empties a durable Redis for nothing.
- Clock jumps, lossy links, registries, key changes and pauses of over 30 s were not run.
