# A restore moved the time in a `CHECK` by three and a half hours

Status: fixed. Rank B8.

**Found by** the second tester of operations, a model: `check_shifts_time.py`. It was never released.

**Cause.** A restore lifts some checks until the rows are in, by printing their definitions. The session could by then have the app's settings. Under `DateStyle = SQL` in India a time is printed with `IST`, which reads back as Israel's zone.

**Fix.** Definitions are printed and read back under fixed settings for dates, intervals, floats and money. It costs nothing.

**Test.** `TestARestoreKeepsTheConstantsOfACheck` in `internal/host`.
