# A planned stop empties a volatile cache that cannot save its keys, and so does a wake under a full parent cgroup.

Status: open. Rank C.

**Found by** a model that read the journal.

**Cause.** Redis must write its keys where no image will do. It cannot if the app has [barred both ways to ask it](../fixed/redis-refuses-shutdown.md) or a script runs for over a minute, and [an earlier Redis](../fixed/later-redis-loses-keys.md) cannot read them. `status` and `prepare-reboot` report the loss. Keys that a full disk has no room for [stay in memory](../fixed/short-home-empties-cache.md), so they are lost only if the node stops meanwhile. A cgroup above the node's own [is not watched](../../runs/breaking-keeping.md).

**Not attempted.** A durable cache keeps its keys in each case. Pinning `shutdown-on-sigterm` would close only the first, by refusing an app that has itself asked for no save.

**Test.** `TestAStopThatLosesTheKeysSaysSo`, of which keeping them is expected to fail.
