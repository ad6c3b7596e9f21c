# A Redis that is busy or has a password loses all keys at a clean stop, and `prepare-reboot` still reports success.

Status: fixed. Rank C5.

Found at `5369cf9` by the testers of a stack's life cycle and of jobs and schedules, both models.

**How it showed.** The cache was empty after a Lua script of 15 s, after `CONFIG SET requirepass`, and after a change of ACL.

**Cause.** `askToLeave` in `host/stop.go` sends `SHUTDOWN SAVE` once, as the default user, and any error reply leads to a kill.

**Fix.** The request is repeated while Redis answers `-BUSY`. After any other answer, a refused connection or 10 s of silence it gets `SIGTERM`, on which it is now set to save.
`sleep` and `prepare-reboot` fail if the keys were lost all the same.

| Option | Verdict |
|---|---|
| `SIGTERM` alone | Images of earlier releases lack the setting, and would leave without saving |
| A user of the node's own | Helps against a password, but not against `maxclients`, a changed port or a pause |
| **The request, then the signal** | Shipped. It needed a new proof that the file is the last: see [the older snapshot](../fixed/redis-older-snapshot.md) |

**Left.** An app that bars the request and also sets `shutdown-on-sigterm nosave`, or whose Redis was booted by an earlier release, still loses its keys. So does a script that runs for over a minute. The verb says so.

**Test.** `TestAStopKeepsTheKeysWhateverTheAppHasDoneToItsCache`, `TestAStopThatLosesTheKeysSaysSo` and `TestPrepareRebootFailsIfItHasLostKeys`. The finds were `busy_redis_loses_keys` and `password_loses_keys`.
