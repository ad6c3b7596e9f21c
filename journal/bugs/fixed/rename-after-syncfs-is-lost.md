# A crash took back the answered renaming of a file that `syncfs` had synced.

Status: fixed. Rank A.

**Found by** a tester, a model, with `sync -f draft` in one request and the rename in the next. 3 runs of 3. The bytes were kept, under the old name.

**Cause.** Renaming a synced file commits at once, but only `fsync` marked a file as synced. `RENAME_EXCHANGE` looked only at its first file.

**Fix.** A program's `sync`, `syncfs` or `sync_file_range` makes every file count as one from before the wake: its renaming commits, and its removal is committed before the next output. To mark them as synced would have made a later `rm -r` wait for each file. The node's own flushes mark nothing.

**Test.** Two more rows of `TestWhatEndsATransactionCommitsEveryEarlierWrite`.
