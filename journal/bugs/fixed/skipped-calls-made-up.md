# Scheduled calls that a suspension had skipped were made at a node's next start.

Status: fixed. Rank C.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** An app was suspended over a due time and resumed. After a restart of its nodes it got that call, which can be a day old.

**Cause.** Nothing had claimed the time, so it counted as missed in an outage.

**Fix.** The record that ends a suspension moves the release's watch to the present. So a call that was missed just before the suspension is dropped too.

**Test.** `TestNoCallIsMadeUpForTheTimeOfASuspension`.
