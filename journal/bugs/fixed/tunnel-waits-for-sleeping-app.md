# `tidewell psql` waits without end for a lock that the sleeping app holds.

Status: fixed. Rank B7.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** The app slept while holding an advisory lock meant for 8 s. The session still waited after 45 s, and got the lock only when a request came.

**Cause.** A tunnel wakes only the part that it leads to (`front/api/session.go`). A backend that waits for a lock sends the app nothing, so
nothing wakes the holder.

**Fix.** [Connected parts wake together](../fixed/server-sleeps-beside-client.md), in both directions. An app with no session can hold no lock, and sleeps on.

**Cost.** `psql` and `redis` wake an app that has a pool.

**Test.** `TestConnectedPartsWakeTogether`. The find was `psql_waits_for_sleeping_app`.
