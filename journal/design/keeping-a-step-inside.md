# Keeping a detected migration from the outside

Topic: Data and ownership. While a migration that nobody wrote runs, the gateway passes only the connections that it sees to be another process's.

**Problem.** Testers had [a seed and a migration run on a live database elsewhere](../bugs/fixed/guessed-step-reaches-outside.md), through variables that no list of names had.

| Option | Why not |
|---|---|
| More names and schemes | An address may be in any variable, or in the source |
| The stack's outbound switch, for as long as the step runs | The first idea. But the switch is the whole stack's, and in every later deploy the old version serves beside the step: its calls would fail |
| A network of its own | The step needs the stack's PostgreSQL and Redis at their usual addresses, so both would need a relay |
| Another uid, and a rule by uid | The step writes the app's files |
| **Ask whose socket it is** | Chosen |

The gateway finds the socket of each new connection, and passes it only if a process outside the step's sandbox has that open. So an error refuses. A socket that is closed already belongs to nobody:
it passes if the app runs, since the app may have sent a message and left, and no database's client gets anywhere without an answer. Names are still looked up.

**If the step then fails.** Refusing the deploy is always safe, but a new app with an outside database could then never be deployed without a `Procfile`. Going on is wrong for a migration that broke by itself.

| It was refused | The app's last server | The deploy |
|---|---|---|
| Only connections that are not to a PostgreSQL, as when a tool reports its errors | Any | Fails, and names the lines to add |
| One that began with the greeting of PostgreSQL | Had a migration | Fails likewise, since the new code may need its tables |
| One that began with the greeting of PostgreSQL | Had none, or the app is new | Goes on, says so, and records no migration |

At first any port but 80 and 443 counted as a database, and [a broken migration went live](../bugs/fixed/failed-migration-goes-live.md).

The client says `?detected=true`, which an earlier node ignores. A field in the body would have had every such deploy refused during an upgrade.
