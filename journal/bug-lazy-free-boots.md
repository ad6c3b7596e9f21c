# Memory that an app has given back with `MADV_FREE` counts against its limit after a wake, so it can boot.

Status: open. Rank C6.

Found by a tester of the engine's fixes, a model. It came with [a fix](bug-sleep-lifts-memory-limit.md), and is not in `5369cf9`.

**How it showed.** An app of 128M that used and freed 20 MiB for each request was stopped cleanly at a later sleep.

**Cause,** from reading. The image keeps lazily freed pages (`engine/pager/save.go`), and they count as memory that has not come in.

**Test.** `images/lazy_free_boots.py` in `test/known`, expected to fail.
