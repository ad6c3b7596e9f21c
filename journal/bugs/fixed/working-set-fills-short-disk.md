# An app could not fall asleep on a disk that had room for its memory, but not for its working set as well.

Status: fixed. Rank C.

Found by a tester, a model, in [the wider surveys](../../design/wide-surveys.md). No release has it.

**How it showed.** With 680 MB free, the first sleep of a heap of 600 MB failed for lack of room, and the app stayed awake. Nothing was lost.

**Cause.** A first image holds its working set twice, and a survey may now list 192 MB.

**Fix.** A first image leaves the second half of its working set out if the whole might not fit. That wake is then as slow as before the change. It does the same if another replica's disk could not take a copy of the whole, since a hand-over would then fail.

**Tests.** `TestAFirstImageGivesUpItsSecondHalfToFit` and `TestAFirstImageGivesUpItsSecondHalfToFitAnotherDisk`.
