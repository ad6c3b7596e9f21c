# Breaking durable Redis and missed calls

Topic: Tests and measurements. A tester, a model, lost no acknowledged key of a durable cache, but lost missed calls, and whole caches on their way to durable.

Real nodes on one busy machine, for about 30 minutes, with the fixes written in between.

## What broke

| What | Cause | Now |
|---|---|---|
| Of 9 calls that a restart missed, 5 were never made | A node looked back once, with the release in its checkpoint, and gave up if the watch was still in its log | It looks back for each release, and asks a quorum when in doubt: 9 of 9 |
| [A deploy emptied the cache](../bugs/fixed/durable-switch-empties-cache.md) | No room, or an earlier Redis | It stays volatile, and the deploy fails |
| By reading: a recovery, or an opened fork, could repeat a call of the last day | The watch outlived the records that may have claimed it | A salvage drops the watch |
| By reading: a job could be stored ahead of a `sync` that a signal had cut short | Only the database's writes waited for it | The cache's do too |
| [An earlier Redis cannot replay a later one's file](../bugs/fixed/earlier-redis-cannot-replay.md) | | The app moves to a node that can |

A call that falls due during the upgrade of a lone node from `193cba1` is still missed: nothing says when that release was committed.

## What held

- Sleeps during a rewrite of 36 MB, then a wake at home, after a move, and on the standby, each followed by a kill.
- Expiry, `PERSIST`, streams' groups, functions and other databases across replays. A full Redis through a sleep and a kill.
- `restore`, `destroy` with the name used again, and `recover --from` in a tie, which empties the cache.
- 27 kills within 1.2 s of the start of a `deploy --redis`: none of 8,361 answers went back, and only volatile releases lost their keys.
- A rolling upgrade with workers. An image that maps the module woke on `193cba1`.
- A stand-in for an earlier Redis: `SIGTERM` and `move` kept the keys, and `prepare-reboot` and `drain` said why they would not finish. A renewal's own refusal was not reached.
- `tidelab chaos run --durable-redis`, which is new: 2,569 calls to caches through 14 kills, pauses, partitions, wipes and power cuts. Without the `fsync` guard it reports the loss.

## The changed tests

| Test | Verdict |
|---|---|
| The three that now use `BGSAVE` | As strict. `TestAStopNeverKeepsTheAppsOwnSnapshot` fails without its guard, and the one of a failed snapshot if `save` is not empty |
| ioredis without resending | It is the client's doing. Against a plain Redis that was killed 15 times, it doubled 9 pushes with resending and none without |
| In place of `later_redis_loses_keys.py` | Stricter |
| In place of `sidekiq_job_unreported.py` | It fails without the fix, but plays Sidekiq's part with a planted heartbeat |
| In place of `restart_skips_schedule.py` | Weaker: it restarted no node. `TestANodeThatWasKilledMakesUpAMissedCall` does |
| The sync before a replayed cache's first caller | It had none, and has one now |
