# In a very large cluster some deploys time out, and mass joins may overload the seeds.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 40.

**How it showed.** 6 and 123 of 6,000 deploys timed out. Seeds collapsed when 3,308 nodes joined; the change made for that has run on one machine only. See
[fleet-runs](fleet-runs.md) and [membership](membership.md).

**Cause.** Not known for the deploys.

**Test.** None: it needs many machines.
