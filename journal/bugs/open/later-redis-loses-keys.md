# A cache that a planned stop saved is lost if it next boots on a node with an earlier Redis, though `prepare-reboot` succeeded.

Status: partly fixed. Rank C5.

**Found by** the tester of the operator's tools, a model, with Redis 8 on one node and 7 on the others. `5369cf9` has it too.

**How it showed.** The first call after the reboot failed, since Redis 7 exited with "Can't handle RDB format version". The next found an empty cache, while `status` still said that it had stopped cleanly.

**Cause.** A saved cache does not name the Redis that wrote it, and a boot that failed on it was taken for any failed boot.

**Fix.** A cache that does not boot from its saved data boots empty within the same start, and its note and the app's log say so. The data was spent by the first try before, too, so nothing more is lost.

**Still open.** No earlier Redis can read the file. To refuse the verb, nodes would have to tell each other their versions, which was not built.

**Tests.** `TestACacheThatCannotLoadItsKeysStartsEmptyAndSaysSo`. `test/known/cluster/later_redis_loses_keys.py` shows the rest, and is expected to fail.
