# A takeover brought back a file that was synced before a sleep and removed after it.

Status: fixed. Rank A.

**Found by** a model that read the journal: it was left over from [an earlier fix](commit-covers-too-little.md).

**How it showed.** An app synced a file, slept, removed it and answered. Its node was killed within 2 s, and the file was back. A store whose commit is that removal would roll back.

**Cause.** Only the mount knows which files were synced, and a sleep ends it. Older files were told by the name `-journal`, since a commit at each `unlink` would make `rm -r` crawl.

**Fix.** The call need not wait: only what the app says afterwards must. The removal of any older file now leaves a debt, which the gate and each database write settle, as they do a [sync that was cut short](sync-cut-short.md).
So does the removal or renaming of an older or synced folder. A stored mark on each synced file would have needed a new format, and missed the files that exist.

**Cost.** One flush, and so one round to a quorum, for an answer that follows such removals, however many they were. Not measured.

**Test.** `TestTheRemovalOfAFileFromBeforeASleepSurvivesAKill`.
