# Beside an app with a large heap, a sleep can stop PostgreSQL and end its sessions.

Status: open. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** With 1 GB of heap, a connection that was waiting to be accepted forced a clean stop in the 6th and the 9th sleep.

**Cause,** from reading. `Save` in `host/sleep.go` gives passing state a limit by the clock, and the slow tries use it up while the stack runs for only 25 ms.

**Test.** `lifecycle/large_app_loses_sessions.py` in `test/known`, expected to fail.
