# If an app sets Redis's `timeout`, a sleep closes connections that the app would have kept alive.

Status: open. Rank C.

Found by the tester of time asleep, a model.

**How it showed.** With `CONFIG SET timeout 5`, a client that pinged every 2 s and never reconnected failed each request after a sleep of 11 s. redis-py and ioredis reconnect, and failed none.
In `193cba1` the same client lived through two wakes by a request, which beat Redis's next tick, and was cut off at a wake by `tidewell redis`. Now it is at every wake.

**Cause.** Redis measures idleness by the wall clock, which no namespace can shift. A cure would lift the setting before a sleep, and put it back one timeout after the wake.

**Test.** `images/redis_timeout_counts_sleep.py` in `test/known`, expected to fail.
