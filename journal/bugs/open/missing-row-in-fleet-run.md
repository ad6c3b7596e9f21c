# In the run on 827 machines one stack lacked a seeded row, and three never answered after machines were destroyed.

Status: open. Rank A10.

From the developers' own runs and reading; they are models. It is known bug 7.

**How it showed.** It was seen once, with an earlier release; 9 of 171 machines had been destroyed. See [fleet-runs](../../runs/fleet-runs.md).

**Cause.** Not known, and that run's data is gone, so neither can be shown to be closed.

- **The row.** That run's app skipped its seeding if any row existed, and a failed `/seed` was repeated. A fault in mid-seed then gives the same error with no write lost, as it did 8 times of 8. Today's app goes on from its last row.
- **The three stacks.** They may have lost two replicas, and then rightly answered 503. Losing 9 of 171 machines at random does that to 0.7% of the stacks, or 1.2 of those 162, and to three or more in one run of nine.
  By the 0.2% that a sample of that run's apps gave, it is one run in 200. Their replicas were not noted.

**Test.** `cluster/seeded_row_missing.py` in `test/known` tries both: it pauses and kills homes in mid-seed, and then destroys a node under that load. It has not shown the bug: 734 acknowledged batches were whole, and every app answered.
It did report a row that we deleted. `test/chaos` too seeks every acknowledged row.
