# Extensions and TLS in PostgreSQL

Topic: Data and ownership. A listed extension looks trusted inside the database's sandbox, and the server offers TLS although the default URL does not use it.

**Problem.** pgvector and PostGIS answered "must be superuser". Marked as trusted by hand, PostGIS failed every backup. Heroku's Django settings demand TLS.

| To let an app create an extension | Verdict, by reading |
|---|---|
| A verb that runs it as the superuser | Migrations and dumps say `CREATE EXTENSION` themselves |
| The `pgextwlist` module | Another package on each node, and a library in every session |
| Edit the machine's control files | Lost at each update, and seen by its other servers |
| **Mount a copy that says `trusted = true`** | One mount at a wake for each that is listed and installed, made while the claim is awaited. None on a plain node |

A flaw in a listed extension's script could make the app a superuser. That gives it its own database's files, under the uid that it already runs code as.

**Configuration tables.** Their rows are in a dump, but they belong to the superuser. `pg_write_all_data` would defeat an app's own `REVOKE`, and default privileges would show in every user's `pg_dump`.
So an event trigger grants just those tables. It is made a part of `amcheck`, which keeps it out of dumps. Only new clusters have it, which is enough for backups, since each is loaded into a new one.

**Costs.** An empty PostgreSQL 15 after a wake and one query, three wakes each:

| | Read at the wake, KiB | Anonymous memory (PSS), KiB |
|---|---|---|
| Before | 1,512 to 1,568 | 11,636 |
| With TLS offered | 1,556 to 1,608 | 12,260 |
| And `pg_stat_statements` loaded | 1,576 to 1,640 | 12,412 |

We had guessed 1.5 MB for TLS. `pg_stat_statements` is cheap in memory too, but it writes each new query's text to the replicated volume, and its effect on a storm is unmeasured. So it is not in the default list.

**`DATABASE_URL` keeps `sslmode=disable`**, although SQLAlchemy with asyncpg chokes on it. Without it, every libpq client would pay for a handshake on loopback. `PGSSLMODE=disable` in its place would silently turn off TLS to outside databases.

**Indexes on 17 and later** are built under a fixed search path. If one fails on an undefined name, the load gives the app's functions the app's path for that statement, and takes it back.

**Checked** on PostgreSQL 18.6 with conda-forge's pgvector and PostGIS: HNSW and GiST indexes and a custom SRID, through a sleep, a backup and a restore. Debian's packages of the two were not tried.
