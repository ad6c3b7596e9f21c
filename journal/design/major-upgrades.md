# A database changes its major version by a dump

Topic: Data and ownership. `db upgrade` is a restore of a dump that is made while nothing can write. It is tried out first, and any boot of the old server calls it off. Stands: yes.

## The problem

A database kept the major version of its first boot, and so did every restore in place. The only way on was a new app, so no cluster could leave a Debian release behind.

## The options

None but the chosen one was built, so the verdicts come from reading.

| Option | Verdict |
|---|---|
| `pg_upgrade --link` | Seconds at any size, but the old cluster is unusable once the new one has run. It needs a superuser's login, which nobody has, and would lose what our clusters count as built in, such as `amcheck` |
| `pg_upgrade --copy` | The same login and losses. It is a second way to swap a database in, with its own crashes to test |
| Logical replication, with no stop | Needs `wal_level=logical` and keys on every table, and carries neither definitions nor sequences |
| `backup`, then a `restore` into the new version | Loses what is written in between |
| **A restore of a dump that the node makes with the app stopped** | Chosen. The loader, its checks of operators and generated columns, the commit by one rename and the point to rewind to were all there. The app is away for as long as a restore loads |

## What it adds to a restore

- **A trial while the app serves,** on the node's own disk, as for a backup. So what would fail costs no stop. It about doubles the time.
- **No silent change.** A restore names what it skips, and goes on. An upgrade refuses, unless it is given `--accept-changes`. It also [compares definitions and rows](../bugs/fixed/upgrade-changes-values.md), since a load says nothing of what it computes anew, and [carries transaction numbers on](../bugs/fixed/upgrade-repeats-transaction-numbers.md).
- **The new version's `pg_dump`.** The old one does not quote a column named `system_user`, which version 16 reserves.
- **`ANALYZE`,** so that the first queries have statistics.
- **Each replica is asked** whether it has the version, at the start and before the commit. Asking all nodes would be 3,000 calls for each of 400,000 apps. Later moves [go by what each node announces](../bugs/fixed/app-placed-without-its-postgres.md).

## No write may come between the dump and the commit

A restore stops the app, ends commands and holds tunnels. But that hold belongs to one process: if the old server crashes, a tunnel boots another, and its writes would be confirmed and then dropped. A restore means to drop them; an upgrade must not.

A look at the process before the commit would leave a gap. Instead the new cluster is made before the old one is shut, and every boot of the old one first renames it away. That rename and the commit's exclude each other, and the boot looks for a commit only afterwards.
The boot used to delete the folder in place, and last: a commit could have renamed half of it.

## Measured

From 15 to 18 on one node, once each, on four busy cores:

| Database | The trial | The app's stop |
|---|---|---|
| One row | 4.6 s | 2.0 s |
| 243 MB, with one index | 10.4 s | 11.4 s |

A backup of version 15 with a column named `system_user` does not load into 18 afterwards, since its own `pg_dump` left the name bare.

## Tests

CI has one version, so it uses a stand-in that calls itself 99: `TestAnUpgradeLosesNoWrite`, `TestAnUpgradeThatIsCutLeavesOneWholeDatabase`.
`TestARealUpgradeMeetsTheOtherVerbs` and the table that cuts each verb go from Debian's 15 to conda-forge's 18. An upgrade has over 80 syncs, so the table takes ever longer strides. Before that, two runs were ended by their time limits with no failure:
one had killed the node at each of the first 43 syncs, and one the node or the client at every sixth up to the 80th. `tidelab chaos` does not upgrade.
