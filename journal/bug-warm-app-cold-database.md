# An app that wakes from its image while its database boots finds its pooled connections reset.

Status: open. Rank C6.

Noted by the developers, and reproduced at `5369cf9` by the tester of a stack's life cycle; all are models. It is known bug 15.

**How it showed.** The first request got the app's 500.

**Cause,** from reading. `resume` in `host/restore.go` runs the app's image although the sessions in it no longer exist.

**Test.** `lifecycle/known_15_warm_app_cold_database.py` in `test/known`, expected to fail.
