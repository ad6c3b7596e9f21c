# A home that was short of disk stopped an app that was serving well, and dropped its volatile cache.

Status: fixed. Rank A.

**Found by** a tester, a model, at `1bb02dc5`. It came with `964c9a4c`, and no release has it.

**How it showed.** With 250 MiB free and 300 MB of keys, the app gave no answer for 36 s, and then had 0 of 30,000 keys. A deploy that made Redis durable waited for that hand-over, and exited 0 over the empty cache.

**Cause.** There were two. The hand-over stopped the parts as soon as their images did not fit, though the disk still took every write. And any clean stop gave the keys up after 30 s without room, though it held them in memory.

**Fix.** Each has a rule.

- An app whose images do not fit stays, until the disk is within 32 MiB of refusing its writes (`room.IsSpent`) for four looks. Only then is it stopped. Its images are tried once for each shortage.
- Keys that the disk refuses stay in memory, as in a restart, and the save fails. The cache boots from them at its next use. This holds for every clean stop, so for renewals and `prepare-reboot` too.

Both cases now keep 30,000 keys. The longest time without an answer is 1 s, and the deploy fails and says why.

| Option | |
|---|---|
| Never stop | A small app with 60 MiB free [fails its writes](../../design/one-short-disk.md#the-home) for good |
| Stop only if the cache's resident size fits | A guess: a woken cache has not loaded its pages, and keys compress |
| Drop the keys once writes are refused | Room can be added, and keys cannot be brought back |
| Send the keys straight to the next home, or through the log | The full cure, not built. A seal would name an image that its home never had |
| **Stay while writes work, and never seal without the keys** | Chosen |

**Tests.** `TestAShortHomeKeepsAnAppWhoseCacheDoesNotFit` and `TestASleepFailsRatherThanDropKeysThatHaveNoRoom`.

## Later

That fix left an app whose keys did not fit where its writes failed, for good, and booted it again every ten minutes. The table's reason was wrong: a volatile cache is data that may be made again, and refused writes may not.

The volumes now note when a disk, and not the quota, refuses a change. After a stop that found no room for the keys, the app waits for such a refusal, and then leaves without them.
Its log and the node's say so, and the stop no longer blames an update. The keys are still tried first, and stay in memory until the seal, so a hand-over that fails keeps them.

Refusals on the cache's own volume do not count. A deploy that makes Redis durable meets those, and must fail with the keys kept.

Sending the keys to the next home was weighed again, and not built. Images travel from one folder to another, after the seal that names them, so it takes a second way to store, copy and prune an image.

A first version of the test wrote 100 MB at once into 80 free. The log and the blocks filled the disk before the volume refused, and the app left as after a crash.

`TestAShortHomeKeepsAnAppWhoseCacheDoesNotFit` now goes on to the move, and `TestOnlyAStopForRoomMaySealWithoutTheKeysAndAThawFindsThem` has the save.

## The keys go along

No second way to store an image was needed after all. For that last hand-over a folder in memory stands in for the cache's image folder, so the usual save, seal and copy do the work. It is removed when the hand-over ends, or at the node's next start.
The seal names keys that only memory holds until they are copied. If that copy fails the cache boots empty, which it always did before. So the app still waits for a refused write first.

`TestAShortHomeKeepsAnAppWhoseCacheDoesNotFit` demanded the empty cache, and now demands the keys.
