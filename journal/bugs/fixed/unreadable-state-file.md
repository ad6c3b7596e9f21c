# A replica with an unreadable sector in its checkpoint was never mended.

Status: fixed. Rank C2.

**Found by** the storage tester, a model: `storage/bad_sector` and `bad_sector_follower`. The home answered 503 for as long as was tried, and a follower reloaded once a second and stayed behind.

**Cause.** For a state file (`checkpoint`, `state`) only a wrong checksum counted as damage. `EIO` merely paused the replica, and the home kept the stack.

**Fix.** Three reads 100 ms apart that fail with a disk fault now count as damage, for every state file. One would not do: a blip of shared storage could then condemn every replica at once.
A home that cannot open its volume gives the stack to another node.

A disk that fails writes, and no reads, [stops its node](unwritable-node-stays-up.md).

**Cost.** 200 ms before such a file is given up.

**Test.** `TestACheckpointThatTheDiskCannotReadIsDamage`.
