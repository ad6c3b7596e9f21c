# Sleeps that a request cancels leave their images on the disk, outside any quota.

Status: open. Rank B13.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** Each of 8 rounds added 73 MB.

**Cause,** from reading. The images of parts that were already saved are pruned only after a seal (`host/sleep.go`, `stack/sleep.go`).

**Test.** `lifecycle/cancelled_sleeps_pile_up.py` in `test/known`, expected to fail.
