# Backups that restore

Topic: Data and ownership. A backup is of one instant; a restore builds beside the old data. Stands: yes.

## The problem

Backups reported success and then did not restore. `tar` read `/data` while the app wrote, so a live SQLite database came back corrupt. A restore was
`DROP SCHEMA` and the dump in one transaction, and that failed in ways which no filter could mend:

- Each dropped or created object holds a lock until the commit. 20,000 large objects exhausted the lock table.
- Publications and the like belong to no schema, so they survived the drop and collided with the dump.
- Old and new rows had to fit in the quota together.
- The database was committed before `data.tar` was read, so a bad archive cost the old database.
- The app ran on, and what it saved as it stopped replaced the restored file.

## Where to load a dump

| Option | Verdict |
|---|---|
| One transaction, with a larger lock table | Any fixed size can be exceeded, and every image would carry the table. The app is blocked throughout. |
| A second database, then `ALTER DATABASE RENAME` | The app's role would need `CREATEDB`, and could then make databases that no backup holds. |
| A second cluster in the same volume | Chosen. It needs no transaction, starts truly empty, and has settings of its own. One rename commits it. |

The price is an `initdb` and a restart of PostgreSQL for each restore. The new cluster keeps the old major version: a restore is no time for an
upgrade that the other replicas may not be able to run.

The two volumes cannot change in one step. At first a node that died between them left the new files with the old database, or half of the files, and the app
booted on that until someone restored again; one that died earlier left the staged files to fill the quota. A log record for both volumes would change the ledger
for one rare verb, and would still need one rename for all of `/data`. So the cluster's rename is the only commit: the staged files carry the restore's name, and so does the new cluster.
Before a boot or a command gets `/data`, the node looks for the staging folder in its replica, which costs no mount, and finishes or drops what is there.

The first quota for a restore was the limit plus the old data. That failed now and then: the load's WAL counts too, and on a busy machine checkpoints
fall behind it. The quota is now three times the limit, and what the load has left is checked against the limit before the swap.

The node splits the SQL itself and sends it over a connection. With `psql`, errors could be all fatal or all ignored, and filtering by line would damage a
string that holds `\connect` or `GRANT`. Most statements that may be skipped are tried first, so no list of allowed extensions is kept.
Decompression happens in the client, and `pg_restore` and `tar` run in sandboxes.

A dump of the app's own database can still fail in plain `pg_restore`. It empties the search path, on which functions in checks and indexes count, so the
loader [sets it for those](../bugs/fixed/restore-changes-answers.md). And a check may read the clock or another table, so such checks are lifted until the rows are in. Lifting all checks was simpler, but each
round through SQL can respell an expression, which schema tools then report as a change. A list of the clock's functions missed a check that depends on the time zone, so the
catalog's word on volatility decides. Domains, foreign keys that a trigger has kept from cascading, and materialized views whose query now fails turned out to be of the same kind.
An index or generated column on a function that is wrongly declared immutable, or a `regclass` value that names an index, [fails the backup](../bugs/fixed/backup-does-not-restore.md).

## Reading every row

The owner of a table cannot dump it under forced row security, and `--enable-row-security` would silently leave rows out. Dumping from a snapshot of the
volume, as a superuser, would solve this and the lock limit together, but its crash recovery empties unlogged tables. So there is a role with `BYPASSRLS`.
An older cluster gets it by one restart, and only if a dump would fail without it. The lock table grows in the same way.

## One instant of `/data`

The store could already pin a state for a replica's snapshot, and the archive is written from one. That alone equals a power cut, which is enough only for
programs that sync. Pausing the app around the flush covers the others too. Reading the store also gets files that the app's own user may not read.

## Redis

An ACL cannot look at the first argument of `CONFIG SET`. Refusing the whole command would break libraries that set `notify-keyspace-events` or the eviction
policy, which are honoured. `appendonly yes` fails because its folder's name is too long to create. No such lever exists for `save`.

## Image layers

The library flattened from the top layer down, by name. A hard link means the content at the time of its layer, which that order cannot know. Layers are now
applied from the bottom to a tree of inodes. Contents are spooled to a temporary file, so each layer is downloaded once.

## Backups and restores in detail

`database.dump` is one snapshot in `pg_dump`'s custom format, with every row whatever the row security. `data.tar` is taken afterwards, from
one instant of `/data`: the app is paused while its writes are flushed. A command from `tidewell run` is not, so its files are as a
power cut would leave them. The folder gets its name only once it is whole. A dump that meets a migration waits for it and begins again, up to ten times.
Once rows are being read, a change to a schema, or to a type or name that they hold, makes it begin again twice at most, and then fails the backup.
A backup fails if a restore comes between its parts. A database of many thousands of tables restarts once before its
first backup, to get more locks. So does one with forced row security that was made before the role `backup` existed, and one whose app has taken every connection, also for a restore.

The node loads the dump into a throwaway database as it is made, so a backup takes about as long as a restore, and an app's backups take turns. If the dump does not load, or a generated column would
get other values, the backup fails and says why. The usual cause is a function that is wrongly declared `IMMUTABLE`, or a change to the column's type or text search configuration. If the node has no room for the trial, the backup fails too, and its files are kept in `FOLDER.untried-TIME`.
Settings from `ALTER ROLE`, up to 16 KiB, go in a third file, `role-settings.json`.

A dump does not say which `=` was meant by `JOIN ... USING`, `IS DISTINCT FROM`, `NULLIF`, `CASE` or a comparison of rows, which matters with `citext` and the like. The trial finds a search path that gives each such
definition the operators that it has now, or fails and names it. These go in `search-paths.json`, up to 256 KiB or about 4,000 exceptions. So restore the folder: a dump alone is loaded under the app's search path.

`restore` builds a new database, of the same major version, and a new `/data` beside the old ones. Meanwhile the app serves, and the old data
does not count against its disk limit, which is three times as high for that while. The input may pause for 2 minutes, and the load may take a day. Then commands and backups are ended, the app is stopped, both are swapped
in, and the app boots; requests are [held](../../docs/proxy.md#limits) for that. What it wrote before is replaced. If anything fails or the connection is lost before the swap, nothing has changed. A swap that has begun goes on, and `tidewell logs` shows it. If the node dies, the app next finds both replaced, or neither.
The name `/data/.tidewell-restore` is the platform's, and no listing shows it. The cache stays as it is; `tidewell redis shop FLUSHALL` clears it.

## What a restore skips or changes

| A dump may be | |
|---|---|
| In any format | Plain, custom, tar or directory, or `pg_dumpall` of one database. A plain one must end with `pg_dump`'s last comment. |
| Made with | `--clean`, `--create`, `--inserts` (up to 64 MiB a statement), `--schema`, owners and grants |
| Compressed | gzip, zstd, xz, bzip2 or LZ4 |
| Saved on Windows | A byte order mark, UTF-16 or CRLF, in the plain format |
| From a later PostgreSQL | In the plain format, if it uses no later feature. The others need a `pg_restore` on the node that reads them. |

`restore` names what it skips. It always skips owners, grants, roles, tablespaces, subscriptions, and the database's name and locale.
It skips an extension, event trigger, publication, comment or setting that the server refuses, such as `pg_stat_statements`. Any other
error ends the restore, also in a view that needs a skipped extension or a policy that names another role.
A check or foreign key that old rows no longer pass, such as one that reads the clock, comes back as `NOT VALID`; a partitioned table's key then moves to its partitions. A materialized view is refreshed, under the app's policies if it forces row security, and comes back unpopulated if that fails.
If the app has a function that catches errors, the views that call its functions are refreshed again, once the others have rows.
Settings from `ALTER DATABASE` and `ALTER ROLE` stay, unless the backup sets them too, or one of them may be what keeps the app from logging in, or the present database does not start; the restore then says so. Indexes and materialized views are filled under them.

## When a database restarts for a backup

The database restarts before its first backup if it has many thousands of tables, or forces row security and is older than the role `backup`. It also restarts for a backup or restore if the app has taken every connection.

## When a backup fails, and what a restore allows meanwhile

`database.dump` is one snapshot in `pg_dump`'s custom format, with every row whatever the row security, but for those that an extension ships, such as PostGIS's stock reference systems. `data.tar` is taken afterwards, from one instant of `/data`, for which the app is paused briefly.
A command from `tidewell run` is not paused, so its files are as a power cut would leave them. The folder gets its name only once it is whole.

**Restore the whole folder if you can.** It may also hold `role-settings.json` (up to 16 KiB of `ALTER ROLE` settings) and `search-paths.json` (up to 256 KiB).
Without the latter, a dump does not say which `=` a view uses for types such as `citext`. Where that matters, the restore is refused, and names the `--search-path` to give.

The node tries each dump in a throwaway database, so a backup takes about as long as a restore, and an app's backups take turns. A backup fails, and says why, if:

- the dump does not load, or would change a generated column's values or a definition's operators. The usual cause is a function that is wrongly declared `IMMUTABLE`;
- the trial fits neither on the node's disk nor in 512 MiB of memory. The files are then kept in `FOLDER.untried-TIME`;
- migrations keep interrupting it, although it [begins again several times](../design/backups.md#backups-and-restores-in-detail), or a restore or rewind comes between its parts.

`restore` builds a new database, of the same major version, and a new `/data` beside the old ones. Meanwhile the app serves, its disk limit is tripled, and the old data does not count against it. The input may pause for 2 minutes, and the load may take a day.

A plain dump must end with `pg_dump`'s last comment. It may be saved on Windows, or come from a later PostgreSQL if it uses no later feature. The other formats need a `pg_restore` on the node that reads them.
