# After a takeover by a node with an earlier Redis, an app with a durable cache can stay down until it is moved back.

Status: open. Rank C.

**Found by** a tester, a model, with Redis 8.8 on the home and 7.0 on the others, in three runs of three. `193cba1` booted with an empty cache.

**How it showed.** The app had called `HINCRBYFLOAT`, which both have. Redis 8.8 records it as `HSETEX`, at which 7.0 exits. The app answered 503, also once its former home was back. `move` brought it up, and its key was there.

**Cause.** The file holds the commands that Redis chooses to record, and a home does not give way when a part fails to boot.

**Not fixed.** Nothing is lost, and the error now names `move`. A cure would hand the stack to each other replica once, without passing a damaged file around for ever.

**Test.** `cluster/earlier_redis_stays_down.py` in `test/known`, expected to fail. A Redis with one command turned off stands in for the earlier version.
