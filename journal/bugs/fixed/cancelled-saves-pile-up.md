# Sleeps that were cancelled left their images on the disk.

Status: fixed. Rank B13.

Found at `5369cf9` by the tester of a stack's life cycle, a model, as `cancelled_sleeps_pile_up`.

**How it showed.** 73 MB more after each of 8 rounds, outside any quota.

**Cause.** Only a seal pruned a stack's folders, and pruning needs them unused.

**Fix.** A thaw, or the next try, removes the files that the last save added.

The first version removed those that no other manifest names. That is unsafe: after a compaction the running image can rest on layers that no manifest on the disk names any more, and the next save would have lacked them.
So the folder is listed before each save, and only files that are new since then go.

**Cost.** One listing of a small folder for each part that is saved.

**Test.** `TestASaveThatIsNotSealedLeavesNoFiles`.
