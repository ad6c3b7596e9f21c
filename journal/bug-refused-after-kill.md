# Connections to PostgreSQL are refused for some milliseconds after it is killed.

Status: open. Rank C9.

Noted by the developers, and reproduced at `5369cf9` by the tester of a stack's life cycle; all are models. It is known bug 38.

**How it showed.** They should be held until it is back. It showed at the first kill.

**Cause,** from reading. `watch` in `host/stop.go` diverts the port only after the listener has closed.

**Test.** `lifecycle/known_38_refused_after_kill.py` in `test/known`, expected to fail.
