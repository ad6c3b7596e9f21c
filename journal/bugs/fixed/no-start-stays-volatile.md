# `deploy --no-start` left Redis volatile.

Status: fixed. Rank A.

**Found by** two testers, models, each on three nodes.

**How it showed.** `deploy --no-start --redis durable` succeeded over an app that had used Redis. An import through `tidewell redis` or `run` was acknowledged, the home was killed, and nothing was left.

**Cause.** The kind changed only in a boot of the app. Commands and tunnels woke the volatile image.

**Fix.** Such a deploy takes the steps of any other, without the boot: it stops the current version, restarts Redis with its keys, and only then records the release. If the keys would be lost, it fails. A change to volatile follows the record.
A first deploy does so only if one that failed has left a cache, so registering many apps starts no Redis.

**Cost.** The deploy waits for the current version to stop, and for Redis.

**Test.** `TestADeployWithoutAStartChangesTheCacheWithItsKeys` in `test/ops`.
