# A deploy that made Redis durable emptied it if the home's disk was short.

Status: fixed. Rank A.

**Found by** a tester, a model, on three nodes.

**How it showed.** The cache held 300 MB and the home had 250 MiB free. A deploy that added a worker succeeded after 30 s, with none of 30,000 keys.

**Cause.** The restart went the way of a sleep: the saved keys became an image on the disk. When that failed they were dropped, and the deploy never looked.

**Fix.** A restart hands the saved file, which is in memory, to the next boot. If the volume has no room for it, Redis boots volatile from the same file and the deploy fails. A sleep that comes in between stores it, or fails.
Asking for room first was the other way, but another writer can take that room a moment later.

**Left.** An app that bars both ways to save still loses its keys at the stop. The deploy now fails and says so.

**Cost.** The file is in memory twice during that boot.

**Tests.** `TestACacheBecomesDurableWithItsKeysThoughNoImageHasRoom` and `TestADeployFailsIfTheAppHasBarredItsCacheFromSaving` in `internal/host`.
