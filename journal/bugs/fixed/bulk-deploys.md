# In a very large cluster some deploys time out, and mass joins may overload the seeds.

Status: fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 40.

**How it showed.** 6 and 123 of 6,000 deploys timed out. Seeds collapsed when 3,308 nodes joined. See [fleet-runs](../../runs/fleet-runs.md) and [membership](../../design/membership.md).

**Cause.** It was the client's connection that timed out, with 3,000 deploys at once and 120 nodes on five cores. The client gave a connection 5 s, and repeated a deploy only after a 429.
Whether the client or the node was the one too starved to connect was never found, and the cure does not depend on it.

**Fix.** A deploy or an upload whose connection times out has not begun, so it waits and asks again, as after a 429. It does so for a minute from that node's last answer to the client. An address that has
never answered still fails after 5 s: it is more likely wrong than busy.

**Test.** `TestADeployWaitsForANodeThatIsTooSwampedToTakeItsConnection` fails without the change. `TestNoneOfThousandsOfDeploysAtOnceIsRepeated`, with the tag `long`, sends 3,000 deploys at once to six nodes.
It used to only report a failure, never met one, and now fails on any.

**Not shown.** Seeds have turned a crowd away since that collapse (`TestSeedsAndMembersPassACrowdOfNewcomers`, `BenchmarkJoin`), but only on one machine. No defect is known there.
The [fleet run](../../runs/fleet-recipe.md) asks the question on many.
