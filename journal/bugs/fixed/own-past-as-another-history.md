# The archive took an app's own past for another history, and kept it for good.

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model, at `a942fbd6`, as `one_history_listed_as_two`.

**How it showed.** An app with `--history none` moved while the store was away. `restore-cluster --list` then named two histories.

**Cause.** Descent was proved only by a point that was still kept, or by one epoch's nonce. The new home could not ask which point was stored, and dropped it.

**Fix.** A stack's state now names the few points at which the archive may stand, and goes on naming them when they are dropped. A log that goes back takes that list with it, so the proof holds.
Keeping the points themselves would also spare the whole upload, but not on a short disk.

**Cost.** An optional field of level 6, with at most five points, and only with an archive. Below that level the old chain still stays. So it does if a stand-in uploaded a point of which the home never learnt.

**Test.** `TestANewHomeContinuesAHistoryWhosePointsAreForgotten` in `internal/stack/archive`.
