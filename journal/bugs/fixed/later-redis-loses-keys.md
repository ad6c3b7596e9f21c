# A cache that a planned stop saved is lost if it next boots on a node with an earlier Redis, though `prepare-reboot` succeeded.

Status: fixed. Rank C5.

**Found by** the tester of the operator's tools, a model, with Redis 8 on one node and 7 on the others. `5369cf9` has it too.

**How it showed.** The first call after the reboot failed, since Redis 7 exited with "Can't handle RDB format version". The next found an empty cache, while `status` still said that it had stopped cleanly.

**Cause.** A saved cache does not name the Redis that wrote it, and a boot that failed on it was taken for any failed boot.

**First fix.** A cache that does not boot from its saved data boots empty within the same start, and its note and the app's log say so. The data was spent by the first try before, too, so nothing more is lost.

**Fix.** The seal names the file's format. Before a node gets the keys, it boots its Redis on an empty file of that format. So the standby is one that can load them, a move or a drain to another is refused,
and `prepare-reboot` fails, also when repeated, while no replica can. A node whose own Redis cannot does not count as holding the images, and a renewal there fails before the boot.

Gossiped version numbers were the first idea. They do not compare between Redis and Valkey, and go stale when a package is updated under a running node.

**Left.** If only such a node is up, the cache still boots empty there. A stack below format level 5 is not checked.

**Tests.** `TestPrepareRebootFailsUntilAnotherReplicasRedisCanLoadTheKeys`, `TestANodeDoesNotClaimToHaveKeysThatItsRedisCannotLoad` and `TestACacheThatCannotLoadItsKeysStartsEmptyAndSaysSo`.
