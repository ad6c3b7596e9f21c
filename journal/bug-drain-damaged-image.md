# One damaged byte in a sleeping app's image makes the drain of its home hang.

Status: open. Rank C4.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** The drain ended only when someone woke the app, although the standby had a good copy.

**Cause,** from reading. `image.Send` does not fetch a damaged block as a wake does, and `HandOver` in `stack/leaving.go` is retried without limit.

**Test.** `cluster/drain_damaged_image.py` in `test/known`, expected to fail.
