# A tester against the audit, bills, the dashboard, job queues and first deploys

Topic: Tests and measurements. A model who wrote none of the code tried the newest features beside sleeps, kills, releases, rewinds, forks, restores, roles and an upgrade. No row or file was lost, and nothing leaked.

The programs were `12867e1b`, and `80c0e1c7` and `d03ac4db` for migrations, `app.json`, advice and terminals. Clusters had three nodes, or one for the scripts about secrets. Each case ran once unless its page says more.

## Finds

| Find | Cause | Now |
|---|---|---|
| After `restore-cluster`, no worker, job or clock ran until a visit | The restore named no wake | [Fixed](../bugs/fixed/restored-app-waits-for-a-visit.md) |
| A reference to `DATABASE_URL` that was set in a half-finished upgrade stayed on the old database when that was replaced | Level 6 dropped the reference without a word | It is refused below level 7 |
| A blank `KEY=` in a later `.env` emptied the secret that `app.json` had generated | The secret counted as a file's value | It counts as set by hand |
| A second deploy that began while the first was building replaced that secret, and ran `postdeploy` again | Each client had seen an app with no release | The node refuses the second. Rails' generated key looks open to the same race, which was not tried |
| After a kill in a first deploy, its repeat ran `postdeploy` on the same database again | The name and its data stay at `v0` | The manual says so |
| RQ's delayed jobs waited over ten minutes after a release or a crash | The new worker finds the scheduler's lock taken | [Open](../bugs/fixed/deploy-stalls-rq-scheduler.md) |
| `rewind` counts no job of RQ or Celery | | [Open](../bugs/fixed/rewind-counts-no-python-jobs.md) |

The manual lacked five things, which it now says: what a crash does to Celery's tasks, that a fork runs the jobs of a pg-boss in its server,
that `rewind` drops jobs which it does not count, that a total adds up peaks, and that bills are not archived.

Two messages mislead a little. A console whose token is revoked ends with "lost the node". And in a terminal `tty` prints "not a tty", since the device has no name, though `/dev/tty` works.

## What held

| Feature | Tried | Result |
|---|---|---|
| Audit | 37 changes through three nodes while one was killed, and again once its disk was emptied | Each had exactly one line |
| | Each role, a token for some apps, another account; a search for two secrets | Only an admin of the whole account read it, and it had neither secret |
| Bills | 105 requests through three nodes and a `destroy`; 20 to the name's next app, around a rewind; 50 before a kill; 30 to a site | Requests, errors and bytes were exact |
| | Windows before, around and after the use; a token for some apps; another account | Right rows, or a refusal |
| Dashboard, in Chromium | Four tokens; markup in a log; rollback and rewind with and without the variables; a release, a suspension or another app behind an open dialog; a revoked token | It showed no value and no other account's app, and acted only on the app that it named |
| pg-boss 10.4, RQ 1.13 | A delayed job, retries, a job from `run`, `--sleep-anyway`, and a job's run beside a forced sleep or a move; a sleeper's home killed | Each job ran once, at most 1.5 s late. RQ began some under a second early |
| pg-boss | `settings`, a rollback, a rewind, `restore` from a backup, an awake home killed | At most 1.8 s late |
| Celery 5.2 | A countdown, a task from `run`, `settings`, a forced sleep, a move | Once, at most 0.7 s late. After a kill, a countdown had not run 25 s after its time |
| `settings` | 25 good and bad values, ceilings, roles, a site; a new persisted folder through rollbacks, a fork, a rewind, the archive and a move to a node of `53947997` | No file was lost |
| References | A replaced address, a fork, `--keep-env`, a rewind, the archive, the client of `53947997` | They followed |
| Migrations, `app.json` | A later deploy, a rollback, a rewind, a fork, the archive, a database elsewhere, `--no-start` | One seed, and one migration for each deploy |
| Advice | A refused `mkdir`, a missing `.env`, a front page that fails | Each was named. The flag for the `mkdir` worked |
| Terminal | bash, psql and node; resizing, Ctrl-C, Ctrl-Z; 300,000 lines out and 1.4 MB in; a release, a kill, a revoked token; an earlier entrance or home | Nothing was lost, and the user's terminal was always restored |

## Not tried

Real Prisma, Drizzle or Knex: the migrator was a stand-in that adds a row. Also container images, S3, the end of a real day or month, full disks, and later versions of the three queues.

The first guess was that bills and the audit would fail at a kill. Both held. Every find was at a beginning instead: a first deploy, a restore, a new worker, or a setting made before its level.
