# Testers at `5ca15c95`

Topic: Tests and measurements. Three testers, all models, showed 12 bugs, and none lost a synchronous commit from a running cluster. Testers of the fixes showed five regressions and eight older bugs.

| Part | Found | Held | Not reached |
|---|---|---|---|
| Core, with a record | 1: a sleep's point lacked a timer's asynchronous commits | 22,080 requests through 92 faults, with 150 forks and rewinds; 56 lost, damaged or old files | WebSockets, queues, full disks, the times of wakes and takeovers |
| Clients | 7, of which the worst were a `deploy` that hung at a named pipe, and a redeploy that blanked Rails' key | 228 writes through 64 verbs; eight clients through tunnels | Images, PHP, Java, limited tokens |
| The operator's tools | 4, all in `restore-cluster`. One replaced a living app that had lost its name | 70 verbs through an upgrade from `62b2aab3`; that release's archive, restored three times | |

Each has a fix, though `.env.local` and `Procfile.txt` are only named, and still not read.

## Against the fixes

| Fixes to | Regressions | Older bugs |
|---|---|---|
| The flush before a sleep | Three. The one that dropped rows is mended, and [the others in part](../bugs/fixed/database-runs-against-frozen-app.md) | |
| Overload | One, so the fix was [undone](../bugs/open/waves-lose-the-limit.md) | |
| Detection | One, likewise [undone](../bugs/fixed/wrapper-hides-mode.md) | More spellings of a server, now refused, and [a test's program](../bugs/fixed/go-namesakes.md) |
| Waits and shared folders | None in 226 sleeps | [A link](../bugs/fixed/shared-link-with-dots.md). A shared file that is away reads as empty |
| Backups and the archive | | [A refreshed view](../bugs/fixed/view-refresh-keeps-dump-out.md), and [three after a second restore](../bugs/fixed/twice-restored-forgets-first.md) |

## Long tests

These ran at `5ca15c95`, in parts, at a load of 40 to 120.

- Those of `internal`, `ops`, `seeding`, `e2e`, `chaos`, `faults` and `bench` passed, but for the table of verbs, which had not ended. Nor had `known`. `bench` fails on a tmpfs, whose pages stay cached, and passed on a disk.
- In `compat`, `TestLongSleeps/redmine` **failed**: a process did not stop within 2 s.
- The fuzzers passed, once `FuzzMetadata` built its input as a restore does.
- On a quarter of a core `TestRepairLeavesATenthOfADisk` passed 7 times of 20. Its first write needs 8 s there, mostly in the race detector, and was proposed anew every 5 s. Waiting for it gave 19 of 20. In the last, a shard still lacked its third copy after 60 s, which was not traced.

## Leads

- In a half upgrade, `restore` through an old node left old values in a volatile cache.
- A repeated `restore-cluster --point` fails. By reading, a repeat may find no lineage if no shard was lost.
- By reading, a job that is queued between two tries of a freeze may get no wake.
- By reading, blanking `SECRET_KEY_BASE` keeps the old key.
- `restore` fails if `/data` has mode 000.
