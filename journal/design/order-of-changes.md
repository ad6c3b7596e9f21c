# The order of deploys, rollbacks and settings

Topic: Data and ownership. A change names the release and the home's time that it began from; the log orders it, and the clock only breaks ties.

**Problem.** Of overlapping changes, the one that began last is to stay. [A held-up rollback won, and a last deploy lost](../bugs/fixed/late-change-undoes-later-one.md).

| Option | Why not |
|---|---|
| An age in every call | Time under way counts as not yet begun. That was the bug |
| Refuse unless the release that it began from is still current | Of two pushes in a row, the first would win. And a rollback that hangs in its first call reads the later release as its start |
| A ticket in the log as each change begins | Exact, but a write to a sleeping stack's log needs a claim, before every upload. A ticket that is held up has the same flaw as the read |
| **The release and the home's time, from one read** | Chosen |

The answer with an app's releases has the header `Tidewell-Outset`, which the client sends back. If that answer took over a second, it adds how long ago the change began, and asks again for a fresh time.
So a delay can only make a change look earlier, which ends in a clear refusal. Each release stores where its own change began.

| A release, to a change that comes | Began |
|---|---|
| Was there in a prompt first read | Before |
| Began from a later release than the change did | After |
| Otherwise | By the home's clock. A time still to come counts as before |

Clocks thus matter only for two changes from one release, with a new home between their beginnings.

| A change that began earlier | Is refused if a later one |
|---|---|
| Deploy | Has chosen code |
| Rollback | Has made any release. One that names no release is also refused after an earlier change, and [does not wait](../bugs/fixed/second-rollback-returns-to-bad.md) |
| Any | Has set a variable, setting or switch that it would change |

A release lists what its change named, since [one that changes nothing must protect its values too](../bugs/fixed/waiting-changes-swap.md). Refusing every overlap was weighed, and would fail two `env set` of different names. A list of folders is refused in either order if it would undo another's, since the client has worked it out from what it read.

**Limits.** Only the ten kept releases are compared, though the time of the code's choice is handed down. A rewind or a restore overtakes nothing.
