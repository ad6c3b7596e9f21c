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

**Left.** An app whose keys do not fit [stays where its writes fail](../open/short-home-keeps-app.md). The app's log calls the stop one "for an update of its node".

**Tests.** `TestAShortHomeKeepsAnAppWhoseCacheDoesNotFit` and `TestASleepFailsRatherThanDropKeysThatHaveNoRoom`.
