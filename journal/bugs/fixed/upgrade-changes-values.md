# `db upgrade` changed generated values and the order of columns without a word, and could fail only after it had stopped the app.

Status: fixed. Rank A.

**Found by** a tester, a model, going from PostgreSQL 15 to 18.

**How it showed.** A stored slug and a German `tsvector` came out otherwise, since `unaccent` and the stemmer have changed. An inheriting table got its columns in another order, so an `INSERT` without a column list swapped two values.
A database's connection limit and comment were dropped. An index on a function that names another without its schema passed the trial, and failed the real run at `ANALYZE`.

**Causes.** Each server's generated values were checked only against that server's own functions. No definition was compared. The trial and the real run had their own lists of steps.

**Fix.** Both servers answer `inventory.sql`: a line for each definition, and sums of all rows. The old one does so in the dump's snapshot, so the trial can compare while the app writes. Any difference is refused unless it is accepted.
So is a `tsvector` that the app has stored, and a table that the new version cannot analyze. One function now has all steps for both runs, the check of the size included.

**What it does not compare.** Printed expressions: a `CHECK (v IN (...))` on `varchar` prints differently after any load, so most databases would be refused. The loader checks their operators.
Both runs take the size from `pg_database_size`. The real one at first also measured the volume, and so failed a full database that the trial had passed.

**A wrong first try** summed the rows with an empty search path. The planner parses the functions of a table's indexes even for a plain scan, and failed on the same index.
A second one refused any database with a name such as `json`, which later versions quote. A tester, a model, found that. Such quotes are now ignored: see `TestAWordThatALaterVersionReservesIsNoDifference`.

**Cost.** With 200 MB of rows, once each, the trial and the stop both went from 7 s to 8 s.

**Test:** `TestAnUpgradeRefusesWhatADumpWouldChangeWithoutAWord` in `test/faults`.
