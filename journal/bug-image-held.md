# A node can hold on to an image for minutes.

Status: open. Rank C4.

From the developers' own runs and reading; they are models. It is known bug 34.

**How it showed.** It lasted 2 minutes and stopped a benchmark, once on `c14f7b6` and once on `5369cf9`.

**Cause.** Not known.

**Test.** None: no way to bring it about is known.
