# A PostGIS database got no backup if a `geography` or generated column used an SRID of its own.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** The backup failed with "Cannot find SRID". Nothing was lost.

**Cause.** `pg_dump` puts an extension's rows after the tables that need them, and the loader read a dump once, in order.

**Fix.** If a definition lacks an SRID, the loader reads on to the rows of `spatial_ref_sys`, loads them, and goes back. What it has passed waits in a nameless file on the node's disk.
So do the rows of a table that may read another as they are stored. If those are refused, they are tried again after all others.

**Not chosen.** A stand-in row would let the definition pass, but PostGIS might go on computing with it from its cache.

**Cost.** The rows of a table with a plain `geography` column, or a generated one that calls a function which is not built in, are written once more. On a short disk that is left out, and only a load that needs them fails.
A dump that was made with `--inserts` still has to be in a working order.

**Tests.** `TestAColumnThatNeedsALaterTablesRowIsBackedUp` and `TestATableWhoseDefinitionNeedsAnSRIDIsBackedUp`, with stand-ins for PostGIS.
With PostGIS 3.3.2, a typed, a plain and a generated column each failed before, and came back the same afterwards.
