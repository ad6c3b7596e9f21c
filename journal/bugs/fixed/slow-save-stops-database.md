# Beside an app with a large heap, a sleep can stop PostgreSQL and end its sessions.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** With 1 GB of heap, a connection that was waiting to be accepted forced a clean stop in the 6th and the 9th sleep.

**Cause.** `Save` in `host/sleep.go` gives passing state a limit by the clock, and the slow tries use it up while the stack runs for only 25 ms.

**Fix.** A part is stopped only after 3 s and 12 tries. A part that is busy ends the try at once, where the others' images used to be finished and thrown away.

Counting only the time that the stack ran would allow 120 tries. A connection between two parts is found busy only after all are written, so with a large heap that would be minutes.

**Cost.** A large app that never settles takes up to 12 saves before its clean stop.

**Test.** `TestSlowTriesDoNotUseUpTheTimeThatAStackHasToSettle`. Its first version stopped PostgreSQL by a signal to keep a connection waiting, which cannot be saved at all. The find was `large_app_loses_sessions`.
