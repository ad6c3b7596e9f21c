# One damaged byte in a sleeping app's image makes the drain of its home hang.

Status: fixed. Rank C4.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** The drain ended only when someone woke the app, although the standby had a good copy.

**Cause.** `image.Send` does not fetch a damaged block as a wake does, and `HandOver` in `stack/leaving.go` is retried without limit.

**Fix.** A copy fetches a damaged block from another replica, as a wake does. If there is no good copy, the other parts' images are still sent, and the hand-over goes on with a warning:
staying would keep nothing. A hand-over that fails for another reason now lets the stack run on this node again. It used to stay away for two minutes, with the only images.

**Cost.** None.

**Test.** `TestACopyMendsWhatItCanAndSkipsTheImageThatItCannot`, `TestAStackWakesBesideItsImagesAfterAHandOverHasFailed`, and the damaged app in `TestADrainedAppKeepsItsImagesWithoutAStandbyAndIsStillRenewed`. The find was `drain_damaged_image`.
