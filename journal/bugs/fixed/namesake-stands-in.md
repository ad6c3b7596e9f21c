# A restore gave back an earlier app of the same name, in place of a damaged one

Status: fixed. Rank B.

**Found by** a model that read the archive's code, before any release had it. A unit test then showed it.

**How it showed.** Two apps had had one name in turn, and the roster had neither, since both were destroyed or it was lost. If the later one's newest `.link` was damaged, `restore-cluster` chose the earlier one. Only the date that it printed would have told.

**Cause.** Namesakes are ordered by their newest points. A damaged link had no time, so it lost to any other.

**Fix.** It counts as of when the store got it, and so fails by name. That date never overrules the roster, since a copy of an archive has later ones.
Letting any damaged namesake win would have been simpler, but then a long-dead app could block the restore of a whole one.

**Test.** `TestAnEarlierAppOfANameDoesNotStandInForADamagedOne`.
