# A PostGIS database gets no backup if a `geography` or generated column uses an SRID of its own.

Status: open. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** The backup failed with "Cannot find SRID". Nothing was lost.

**Cause.** `pg_dump` puts an extension's rows after the tables that need them, so the dump does not load.

**Not attempted.** The loader reads a dump once, in order, and would have to keep it on disk to take those rows first.

**Test.** `TestAColumnThatNeedsALaterTablesRowIsBackedUp`, with a stand-in for PostGIS, expected to fail.
