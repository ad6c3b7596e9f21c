# The finds' scripts after the fixes

Topic: Tests and measurements. 80 of the 81 scripts that were run again say "right", and one could not run. The 14 scripts of the limits were run only by the author of their fixes.

Each ran once, on real nodes, six or seven at a time on eight cores of a busy machine. The one who ran them wrote some of the fixes.

| Scripts | Code | Result |
|---|---|---|
| Lost data and holes at `3674944e` | `8716d05b` | 29 of 29 right |
| Their controls | `274e759d` | 29 of 29 right |
| Wrong answers at `3674944e` | `8716d05b` | 33 of 34 right. `rq_scheduler_never_sleeps` needs a newer RQ than we had |
| An operator's day at `3674944e` | `8716d05b` | 18 of 18 right |
| Those of [the first testers](testers-of-07dca7de.md) and of three [of the next](testers-of-the-fixes.md) | `274e759d` | 55 of 59 right. Two show [the commands' own `/tmp`](../bugs/fixed/commands-have-own-tmp.md), one [the price of a long poll's 30 s](../bugs/fixed/websocket-shortens-grace.md), and one needs Node 12 |

At `8716d05b`, `make demo` passed from a fresh clone, and so did `scripts/check-promises DIR earlier`, which opens the data and images of the earlier releases.
A rolling upgrade from `3674944e` to `276f167a` under load (seed 71, 4 minutes, 15 restarts) kept every promise for 13,292 writes, and no other node refused a request.
