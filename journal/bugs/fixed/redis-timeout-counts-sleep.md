# If an app sets Redis's `timeout`, a sleep closes connections that the app would have kept alive.

Status: fixed. Rank C.

Found by the tester of time asleep, a model.

**How it showed.** With `CONFIG SET timeout 5`, a client that pinged every 2 s and never reconnected failed each request after a sleep of 11 s. redis-py and ioredis reconnect, and failed none.
In `193cba1` the same client lived through two wakes by a request, which beat Redis's next tick, and was cut off at a wake by `tidewell redis`. Now it is at every wake.

**Cause.** Redis measures idleness by the wall clock, which no namespace can shift.

**Fix.** Before a freeze the node adds 10^9 seconds to the setting, and it takes them off one timeout after the wake. The setting is its own record, so a value that the app sets meanwhile stands.

**Left.** It is not lifted if Redis is busy for all of a second before the freeze, or in an image that an earlier release has sealed.

**Cost.** One question to Redis at each sleep. `CONFIG GET timeout` shows the larger number for that while, and an idle client lasts one timeout longer.

**Test.** `TestASleepDoesNotCountAsAClientsIdleTime` in `internal/host`.
