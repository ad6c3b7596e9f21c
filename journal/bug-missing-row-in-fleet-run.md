# In the run on 827 machines one stack lacked a seeded row, and three never answered after machines were destroyed.

Status: open. Rank A10.

From the developers' own runs and reading; they are models. It is known bug 7.

**How it showed.** It was seen once, with an earlier release; 9 of 171 machines had been destroyed. See [fleet-runs](fleet-runs.md).

**Cause.** Not known.

**Test.** None: that run's data is gone, and it has not repeated. `test/chaos` seeks every acknowledged row.
