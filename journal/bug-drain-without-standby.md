# With `--no-standby`, a drain throws away sleeping stacks' memory and caches.

Status: open. Rank C5.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** The drain succeeded, and the app booted with an empty Redis.

**Cause,** from reading. `Push` in `stack/standby/standby.go` returns no error when copies are off, and `HandOver` takes that for a copy.

**Test.** `cluster/drain_no_standby.py` in `test/known`, expected to fail.
