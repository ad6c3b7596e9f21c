# The check of all promises, at `004b184f` and `846fa8e1`

Topic: Tests and measurements. None of 325,459 acknowledged writes was lost or doubled, and no answer was stale. Every load missed `wake-time`, and the first run other deadlines too.

Two models that wrote none of the fixes ran `scripts/check-promises`, each part once, with disks in memory. The 32-core machine had other work, at a mean load of 122 and then 112, so the deadlines say little.

| Commit and seed | Part | Minutes | Writes | Broken, beside `wake-time` |
|---|---|---|---|---|
| `004b184f`, 10177 | `faults` | 10 of 30 | 35,088 | [Four voters](../bugs/fixed/cut-move-keeps-four-voters.md) ended it. 10 refusals took up to 5.2 s, and 2 takeovers up to 13.2 s |
| | `planned` | 30 | 102,543 | `planned`: 14 refusals |
| | `kinds` | 30 | 30,035 | `undisturbed`: 29 refusals, 21 of them in a deploy that was cut and repeated |
| | `calm` | 10 | 28,651 | `undisturbed`: 2 refusals |
| | `upgrade` from `62b2aab3` | 4 | 11,676 | |
| `846fa8e1`, 14645 | `faults` | 30 | 105,866 | |
| `846fa8e1`, 20395 | `upgrade` | 4 | 11,600 | |

The other 24 refusals came at peaks of pressure on the processors. In the first run 29 of 510 wakes took over 500 ms, and in the second 25 of 222. Several of those were held by drains.

At `004b184f`, `earlier` failed one case on a 503 while all nodes still ran the earlier program. `planted` missed `mend`, so that run's transactions [could not tear](../design/checker-kinds.md).

## The testers' scripts

A third such model ran the scripts of every round's finds, but for three slow ones, at `e67116d9`, and `make demo` in a fresh clone, which passed.

| Scripts | Result |
|---|---|
| 302 | Right |
| 12 | Could not tell, and were right in another run. They had lacked a tunnel's password, a variable, or a cluster that formed or kept its quorum |
| 9 | Could not tell. [Most are outdated, or need another server](all-finds.md). For `readdir_skips` the cluster did not form |
| `reset_socket_fails_restart` | A bug, as before: it wants the memory that [a decision](../bugs/fixed/reset-socket-fails-save.md) gave up |
| `refusals_use_up_ports` | A bug: 114 of a quiet app's 700 requests were refused. Its cores were shared with six other scripts, and the cause was not traced |

Three clusters probably did not form because a timed-out script's nodes held their ports. Why a fourth did not is not known.
