# Breaking the pool, the head start, upgrades, noise and escorts

Topic: Tests and measurements. A model that wrote none of them tried these on real nodes. An upgrade changed data without a word, threads got other cores, and an alarm was late: all are fixed. No confirmed write was lost under faults.

The nodes shared four cores of a very busy machine.

## What broke

| What | How it showed | Cause and fix |
|---|---|---|
| `db upgrade` dropped a table that the app had added to an extension | Always, with no remark | No dump holds it. An upgrade now refuses, and a backup remarks on it |
| … changed a materialized view whose rows outlived their source | Always | A load refreshes it. Sums of both sides' rows are now compared. We chose that over refusing every view, which would have made `--accept-changes` a habit. The price: a view that goes stale after the trial costs the app's stop |
| … undid a grant on a column | Always | The look at grants left columns out, and default privileges too |
| … began transaction numbers anew, which an outbox's reader would take for old ones | By reading | Columns of those types, or with such a default, are named. Raising the epoch would mend it, but overflow an `integer` that holds them. Not built |
| A thread that had pinned itself to one core got all four | 3 times in about 1,400 wakes | The mend of a slip frees young tasks, and just after a wake all are young. It now spares the rebuilt ones |
| New threads stayed on one core | 23 in 400 wakes for over 0.3 s; in a second run, 3 in 400 for over 3 s. It took a signal every 60 µs | One round of mending misses a task that is made during it, or by a clone that waits for a core. It now repeats. With both fixes, neither showed in 400 wakes, which is too few to prove much; each has a test that fails without it |
| After a head start the request came before an `alarm` that was due | Always, in a test of the engine | Its time left was worked out at the rebuild, and is now at the resume. Other timers have deadlines, and were right |

**Left.** An app's `smaps` counts a pooled file's pages as shared while another app has it mapped: 0 kB became 88. That tells what timing was already known to tell, that someone uses a library, so only the manual changed. Leaving native modules out would hide it, and give up the largest files.
And [damage waits for the sweep](../bugs/fixed/pooled-damage-waits-for-sweep.md).

## What held

| Part | Tried | Checked |
|---|---|---|
| Pool | Pooling under a sleeper with shared and private mappings; a site's `vendor`; persisted and scratch folders in `node_modules`; another tenant's writes, modes, times, build and destroy; links and odd names; a file that changed back; a kill as pooling began; rewind, fork, takeover; a damaged frame; the archive, also into a new cluster; a replica at `53947997` and its upgrade | Each file's content, mode and time, and that its inode, links and `ctime` stay |
| Head start | 71 rounds, and 36 with a node at `53947997`. Between the hello and the request: nothing, the end of its second, 60 more hellos, a deploy, a variable, a rewind, a restore, a fork, a move, a kill, a stop, a pause with a takeover, a suspension, a rule, `psql`, `run` and a destroy | Counters in memory, PostgreSQL, Redis and `/data`; the version; a key that had expired |
| Upgrade | Writes by requests, `psql` and `run` through nine upgrades, beside a sleep, a deploy, a move, a fork, a mark, a kill, a stop and a suspension. Large objects, unlogged tables, sequences, forced row security, odd output settings | None of 2,303 confirmed writes was missing |
| Noise | A monitor's request that leaves a query or a computation behind, is slow, streams slowly or is abandoned | Each ended on time. A child that only waited went on at the next wake, as the manual says. Noise's points came after the visitor's |
| `--refuse` | Escapes, queries, a body, a fork, a rewind, a scheduled call to such a path, a replica that missed the rule's removal, a mixed cluster | No wrong 403, and no wake for a refused path |

An upgrade also drops the database's own comment, and OIDs in plain columns name other things afterwards, as after any dump.

**Not tried.** A head start's usage and its memory under pressure, the skipped look at the servers beyond reading it, a power cut while pooling, and whether the sweep mends a sleeper.
