# A whole restore exited 0 without naming a lost app of which the archive had nothing.

Status: fixed. Rank B.

**Found by** a tester, a model, at `5ca15c95`: `lost_app_passed_in_silence.py`.

**Cause.** A stack with no release is left out, as the half of an earlier restore. One of whose replicas none answered was taken for such.

**Fix.** Only a replica's answer shows that. The app fails by name, and keeps that name, so that `destroy --lost` can end it. That costs a listing of the lineage for each lost app that still has its name.

**Test.** `TestALostAppThatTheArchiveLacksFailsByName`, with the tag `long`.
