# A second rewind was refused for the size of Redis.

Status: fixed. Rank C.

**Found by** a tester, a model, that tried the latest fixes. No release had it.

**How it showed.** With 150 MiB in a durable Redis and `--disk 128M`, only the first rewind went through.

**Cause.** A way back now holds the cache, and all that it held counted against `--disk`, which does not cover Redis.

**Fix.** `AbandonedBytes` leaves the cache's volume out.

**Cost.** The caches in ways back are bounded only by the history's period, its number of points, and the refusal of rewinds on a short disk.

**Test.** `TestACacheLargerThanTheDiskLimitBarsNoSecondRewind` in `test/ops`.
