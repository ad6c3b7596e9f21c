# `tidewell psql` waits without end for a lock that the sleeping app holds.

Status: open. Rank B7.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** The app slept while holding an advisory lock meant for 8 s. The session still waited after 45 s, and got the lock only when a request came.

**Cause,** from reading. A tunnel wakes only the part that it leads to (`front/api/session.go`). A backend that waits for a lock sends the app nothing, so
nothing wakes the holder.

**Test.** `lifecycle/psql_waits_for_sleeping_app.py` in `test/known`, expected to fail.
