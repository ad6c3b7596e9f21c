# An app that wakes from its image while its database boots finds its pooled connections reset.

Status: fixed. Rank C6.

Noted by the developers, and reproduced at `5369cf9` by the tester of a stack's life cycle; all are models. It is known bug 15.

**How it showed.** The first request got the app's 500.

**Cause.** `resume` in `host/restore.go` runs the app's image although the sessions in it no longer exist.

**Fix.** The app's wake starts the servers that its image is connected to, and waits for them. If one had to boot, the app is resumed, stopped cleanly and booted, while the request is held.
To drop its image instead would be quicker, but a worker could not put back the job in its hand. Waiting only for servers whose images were known to be bad was the earlier shortcut, and is gone.
Seals have a new optional field for the port of a connection whose server was stopped at the sleep.

**Cost.** In that case the app's memory is lost, and a slow stop gives 503s. Every wake now waits for the rebuild of its connected servers before the app runs, or [since then](../../design/fixed-path.md) before it gets a request. Beside other load, the median of 25 wakes was 30 ms before and 31 ms after.

**Test.** `TestUnusableImagesBoot` and `TestCleanStops`, which expected the warm app before, and `TestAnAppWithNoConnectionToAServerThatBootsKeepsItsMemory`. The find was `known_15_warm_app_cold_database`.
