# The CSV of a month in which an app only slept left out its disk.

Status: fixed. Rank B.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** `usage --csv` printed only its header, while the table and the JSON had the disk in their totals.

**Cause.** The CSV has the periods and no total, and a period without use has no row.

**Fix.** With no period it has the total. In a window of several months, one without use still has no row.

**Test.** `TestUsage/ranked`.
