# A tester against demotions, rolls, renewals and drafts

Topic: Tests and measurements. A model that wrote none of the code read it and tried it on real nodes. No confirmed write was lost; the finds were at the edges of a demotion.

The programs were those of `a12597a6`, and for drafts of `5e751c63`, which still had deposits. `reboot_beside_dead_node` and the loss of power beside a demoted node were right again without them, at `a6c79b70`. The machine was very busy, and the nodes shared three cores. Each case ran once, unless a count is given.

## Finds

| Find | Now |
|---|---|
| [A demoted home's sleeper lost its cache](../bugs/fixed/demoted-home-loses-cache.md) | Fixed |
| [A fork had no place for a demoted node](../bugs/fixed/fork-forgets-demoted-voter.md) | Fixed |
| A node with the receipt of an old deposit did not start beside neighbours that had gone back to `53947997` | Gone with the deposits |
| [An app is not booted ahead away from a full disk](../bugs/fixed/failed-home-is-not-booted-ahead.md) | Open |

The first two have one cause: code that asked for a stack's voters, and meant its replicas.

## What held

| Tried | Result |
|---|---|
| Three nodes, one demoted, with a deploy, a fork and a destruction meanwhile. Then the other two lose power and one stays off; or the home is paused, removed and resumed; or one is wiped; or the demoted one is of `53947997` | Every row was kept. `remove` was all that an operator had to type |
| The same, with the survivor put back to the disk of an earlier stop while its partner is dead | 503 and never the old rows, in four runs. After `remove` of its old ID every row was there |
| Two rolls of reboots that change the key of five nodes, with forks and deploys, and one node dead for 25 s | The roll waited for it. None of 366 requests failed |
| 38 renewals of single parts, beside sleeps, deploys, forks, rewinds and restores. The apps had a pool, a connection for each request, or SQLite, and wrote at their stop signal | Every count was right |
| Nine kills and stops of the home, 2 to 6 s after an update, with renewals due within 4 s | No request failed. The cache was lost only by a kill |
| 41 moves and stops of an app that rewrites and checks its heap, beside each of those verbs, a kill, and a move that is cut short. 14 had one node of `53947997` | The heap and the rows were always whole. The cache was lost only by a kill, a rewind or a restore |

Partitions and one-way cuts were only read for. So was the replica that asks to be replaced.

## The study's scripts

| Script | Verdict |
|---|---|
| `kernel_patch_boots`, also `--unprepared`; `new_machines_stay_empty`; `update_stops_busy_app`; `reboot_beside_dead_node` | Right |
| `reboot_beside_dead_node --power` | Refused until `remove`, as [the manual](../../docs/cluster.md#after-a-reboot) says |
| `busy_stack_pauses`, with half the heap | Right in two runs of three. The longest waits were 0.76, 0.40 and 0.23 s, and no request failed |
| `wake_after_renewal`, with half the heap | Wrong: 464, 738 and 743 ms, against 65, 853 and 177 before the renewals. The load rose from 50 to 230 meanwhile, so this decides nothing |
