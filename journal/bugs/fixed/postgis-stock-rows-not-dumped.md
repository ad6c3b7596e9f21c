# A change to one of PostGIS's stock reference systems is in no backup.

Status: closed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** After a restore, `ST_Transform` answered 4.6 m elsewhere.

**Cause.** The extension tells `pg_dump` which of its rows are the user's, and the dump is `pg_dump`'s own output. So plain PostgreSQL does the same. A system under an SRID of one's own is kept.
