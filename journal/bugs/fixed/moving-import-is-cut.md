# An import that made steady progress on a slow disk got 502 after 35 s.

Status: fixed. Rank C.

**Found by** a tester, a model. No release had it.

**How it showed.** A request wrote 250 MB to a disk that takes 5 MB a second. It was cut, and so was a long poll beside it.

**Cause.** [The end of waits behind slow disks](stuck-disk-hangs.md) went by a commit's time, whatever its size.

**Fix.** The count of slow looks starts again whenever a megabyte has been committed between two.

**Cost.** While a stack commits that much, its requests have no time limit, as those of any slow app.

**Test.** `TestAnImportThatMovesOnSlowDisksIsNoHang`.
