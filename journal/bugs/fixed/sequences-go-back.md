# A crash, a fork or a rewind took a sequence back behind rows that were confirmed.

Status: fixed. Rank A.

**Found by** a tester, a model, twice by chance under load. A second one showed that it needs no new table.

**How it showed.** A migration made a table and seeded it in one transaction. Ten inserts later the home was killed. All rows came back, but the sequence stood at 1, so inserts failed on the key. Without a key they repeated numbers.
`ALTER SEQUENCE`, `TRUNCATE ... RESTART IDENTITY` and adding an identity column did the same. A point is recovered like a crash, so forks, rewinds and archives needed no fault.

**Cause.** The platform ran PostgreSQL with `wal_level=minimal`. There a sequence whose file is new in a transaction logs nothing, but counts 32 values as logged. Later transactions draw those without a record, until a checkpoint, and a sleep makes none.

**Fix.** Servers boot with PostgreSQL's default. A boot that has to recover a cluster which ran with `minimal` first moves each sequence past the values that it may have handed out. That covers images, points and archives of earlier releases, and sequences that no column owns. [The design](../../design/wal-level.md) has the options.

**Cost.** A table that is made and filled in one transaction now goes through the WAL, as does a new index: see the design for the times. A recovery of an old cluster may skip 32 values of a sequence that was right.

**Not mended:** a sequence that an earlier release has already recovered wrongly stays behind until its next recovery. Nothing tells it from one that the owner has set back. The changelog has a query.

**Test:** `TestARecoveryHandsOutNoNumberTwice` in `internal/host`.
