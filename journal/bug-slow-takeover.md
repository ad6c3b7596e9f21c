# A takeover or a cold start can take longer than the promised 10 s.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 43.

**How it showed.** 16.7 s while PostgreSQL replayed its log, 23.7 s when a follower had missed an import, up to 20 s while kept files were fetched, and 15.8 s
and 19 s for no known reason.

**Cause,** from reading. The replay, the catching up and the fetch all come before the first answer, and none is bounded by the deadline.

**Test.** `load/takeover_replays_too_long.py` in `test/known`, expected to fail. It took 16.1 s after a vacuum of 2 GB, and 7.7 s after one of 1 GB.
