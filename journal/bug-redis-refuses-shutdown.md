# A Redis that is busy or has a password loses all keys at a clean stop, and `prepare-reboot` still reports success.

Status: open. Rank C5.

Found at `5369cf9` by the testers of a stack's life cycle and of jobs and schedules, both models.

**How it showed.** The cache was empty after a Lua script of 15 s, after `CONFIG SET requirepass`, and after a change of ACL.

**Cause,** from reading. `askToLeave` in `host/stop.go` sends `SHUTDOWN SAVE` once, as the default user, and any error reply leads to a kill.

**Test.** `lifecycle/busy_redis_loses_keys.py` and `jobs/password_loses_keys.py` in `test/known`, expected to fail.
