# Testers at `a942fbd6`

Topic: Tests and measurements. Three testers, all models, showed 25 bugs, and none lost a write from a running cluster. Testers of the fixes then showed 20 more, most of them the fixes' own.

| Part | Found | Held | Not reached |
|---|---|---|---|
| Core, with a record | A destroyed site answers; a drain beside a restart boots an app | 40,000 requests through 181 faults and planned steps, with 176 rewinds, 140 forks and 134 destructions | Streams, schedules, queues, clocks, damage, the deadlines |
| Clients and deploys | 15, among them two ways to publish a server's source, and four to start the wrong thing | Six Node drivers through wakes and moves; large uploads; 1,500 WebSockets; certificates | Built Ruby and Go apps, pnpm, Yarn, php-fpm |
| The operator's tools | 8: an earlier node undoes removals in the archive, a stop abandons an upload, and faults of backups | 12,000 requests through drains, reboots, partitions and half upgrades; upgrades from all five releases | A change of kernel, the expiry of old objects, a power loss that drops blocks |

Two earlier testers, at `4dda90e5`, had 16 finds in lost shards, the JVM, `.env` and job queues. Their scripts were lost, so each fix began with a test of its own.

## Against the fixes

| Fixes to | Finds | Of those, new with the fix |
|---|---|---|
| Membership and recovery | 4 | One paused process, or one peer's clock, stopped healthy nodes |
| The proxy | 5 | Four. One could not be mended, so [its fix was undone in part](../bugs/open/stalled-disk-looks-like-overload.md) |
| Detection, backups and the archive | 10 | Eight. Each new rule of detection was a new guess: one ran a script that dropped tables, and one put Django on its development database |
| Wakes, queues and stops | 1 | A job that a former release had left kept its app awake |

Two in detection stay, with their steps in the changelog: a committed `public` is now built, which fails if that needs Hugo, and a `release:` script that starts Node's permission model must unset `NODE_OPTIONS`.
Second readers found three changed tests weaker than before. Two are mended. The table of verbs is in part: before the repeat it still takes a node's "does not hold the stack" for a half-made or half-gone app.

## The long tests

Those of `test/e2e`, `test/compat`, `test/bench` and `test/known` passed at `755ce064`, and `make fuzz` at `4dda90e5`. In `test/faults` one restore lacked room, which is fixed.
The table of verbs made 1,264 cuts and found [one bug](../bugs/fixed/cut-first-deploy-keeps-name.md). Three of its cases for `restore` had not ended after 55 minutes.

## Leads

- An entry gave four 502s in one of 40 orderly stops beside a paused node. Later, on five nodes, 98 stops beside a pause of 4 s failed no request. Beside one of 12 s, 8 of 48 gave 502s.
  In all eight both nodes were replicas of the stack, so it lost its quorum with requests inside.
- A restore of 20,000 files at the top of `/data` held or refused requests for 11 s.
- `* * */2 * 1` is called on either day, where Debian's cron wants both.
- After a static maintenance page, an app's next deploy has lost its `--persist`.
- `logs` is cut if its reader pauses for 100 s. A site has no `index.htm`, and sends `.svgz` as an archive.
- An app that has files in `/data` does not get a new `VOLUME` there. A built site publishes an Express script in `public`.
- A site in `public` whose build also writes `out/index.html` publishes `out`.
- A loop that truncates two tables against their order can fail a backup.
- `mark` and `fork` can fail with "volume was unmounted", which does not say what became of them.
- By reading: `reclaim` passes over stacks without a name, and an image's 17th `VOLUME` is dropped with no word.
- By reading: `4dda90e5`, which was not released, wrote a plain note of destruction for a destroyed copy's origin. `recover` now takes such an origin for destroyed.
- A `--mode` that only a wrapper script passes on is not seen, so `.env` wins there as at `62b2aab3`.
