# In a very large cluster some deploys time out, and mass joins may overload the seeds.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 40.

**How it showed.** 6 and 123 of 6,000 deploys timed out. Seeds collapsed when 3,308 nodes joined; the change made for that has run on one machine only. See
[fleet-runs](../../runs/fleet-runs.md) and [membership](../../design/membership.md).

**Cause.** Not known for the deploys. It was the client's connection that timed out, with 3,000 deploys at once and 120 nodes on five cores. Today's client still allows that: it gives a connection 5 s, and repeats a deploy
only after a 429. Such a deploy has not begun, so it is safe to run again.

**Test.** `TestNoneOfThousandsOfDeploysAtOnceIsRepeated` in `test/known`, with the tag `long`, sends 3,000 deploys at once to six nodes, and reports any that fails. None has, at a load of about 100 on 32 cores.
No test can show the joins: the collapse took thousands of nodes and one-core seeds, and a stand-in on one machine had to starve the seeds beside 3,300 member lists. `TestSeedsAndMembersPassACrowdOfNewcomers` shows the guard, and `BenchmarkJoin` times the crowd.
