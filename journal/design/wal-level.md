# PostgreSQL runs with its default WAL, and old clusters are mended as they recover

Topic: Data and ownership. `wal_level=minimal` [lost sequences' values](../bugs/fixed/sequences-go-back.md). Only a restore's new cluster keeps it. Stands: yes.

## New boots

| Option | Verdict |
|---|---|
| Keep `minimal`, and make a checkpoint after each migration | Any statement that gives a sequence a new file opens the gap, at any time |
| Keep `minimal`, and mend every recovery as below | Costs no import anything. But every tenant's IDs would rest for good on our reading of `log_cnt`, in versions that are not out yet |
| **The default, `replica`** | Chosen |

A cluster that `restore` or `db upgrade` fills is kept only after a clean stop, which writes each sequence out. So it still loads with `minimal`, and those verbs cost the same as before.

Measured through `tidewell psql` on three nodes that shared four cores of a busy machine, twice each and alternately. The table has a million rows, in 200 MB.

| Step | `minimal` | `replica` | WAL |
|---|---|---|---|
| Make and fill the table in one transaction | 3.9, 3.6 s | 7.1, 5.7 s | 0, now 224 MB |
| Fill a table that exists | 5.1, 5.4 s | 5.3, 6.3 s | 224 MB in both |
| Build an index of 50 MB | 2.6, 2.3 s | 2.9, 3.0 s | 0, now 35 MB |

The WAL used to count against `--disk`, and `max_wal_size` holds it near a quarter of that, or 256 MB. A first try at a limit of 300 MB showed no difference. But `TestBackups/room` did: after a `CREATE TABLE AS` of two thirds of the limit, a sort found no room until the next checkpoint.

| Option | Verdict |
|---|---|
| A smaller `max_wal_size` | A burst passes it, and more checkpoints write more whole pages |
| An overdraft as large as the WAL | It draws on the account that lets a full database be truncated |
| **Leave the WAL out of the tables' quota** | Chosen. Nothing could refuse the WAL before either. It still counts against the node's disk, and in `status` |

## Images, points and archives of earlier releases

A server that wakes from an old image keeps `minimal` until it boots.

| Option | Verdict |
|---|---|
| Renew every server at the upgrade | Takes up to 30 days, and does nothing for stored points |
| A checkpoint at each wake and sleep | Leaves a crash in between, and stored points |
| After a recovery, move each sequence past its column's largest value | Scans tables at a boot, misses deleted rows and sequences without an owner, and breaks an app that keeps imported IDs far above its sequence. The planner could also run the app's functions as the superuser |
| **After a recovery, skip each sequence's `log_cnt` values** | Chosen |

`log_cnt` is how many values a sequence may hand out before it logs again. An ordinary record replays with zero there, and the last value moved on. The page that `minimal` logs at a commit replays with the count whole. So the count bounds exactly what may have been lost, in either direction and with any cache.
It also bounds what an earlier release's recovery had lost, so a point from after such a crash is mended too.

The boot sees `minimal` and an unclean stop in the control file, notes that in a file, and recovers in single-user mode, before anything can connect. The note outlasts a crash in between. A second run finds the counts at zero.

A sequence that was checkpointed and not used since has a count too, and skips up to 32 values that it need not. PostgreSQL promises no gapless numbers through a crash, and that is what mends earlier damage.

The first version did this for every sequence. A tester, a model, showed that 20,000 of them then took 17 s to recover. The guess that their syncs were to blame was wrong: with the volume committed five times a second beside it, it took 19 s.
Now `pg_waldump` lists the files whose page the WAL has whole, which are all that this recovery can take back. Of the others only the 1,000 newest are moved. If it lists not even the checkpoint, all are.

To try it, a node of `3674944e` made such a table and a point, and was upgraded. A fork of that point, and a crash of the woken old server, both went on at 34.
