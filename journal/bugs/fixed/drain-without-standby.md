# With `--no-standby`, a drain throws away sleeping stacks' memory and caches.

Status: fixed. Rank C5.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** The drain succeeded, and the app booted with an empty Redis.

**Cause.** `Push` in `stack/standby/standby.go` returns no error when copies are off, and `HandOver` takes that for a copy.

**Fix.** The copier has no switch any more, so a `Push` that returns has always copied. The flag now empties the list of standbys in the stack manager, which a hand-over does not consult.

**Cost.** A drain with that flag copies images, as every other does.

**Test.** `TestADrainedAppKeepsItsImagesWithoutAStandbyAndIsStillRenewed`. The find was `drain_no_standby`.
