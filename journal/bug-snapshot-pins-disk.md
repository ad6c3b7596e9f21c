# An app that rewrites files during a slow backup or a replica's copy can fill its node's disk.

Status: open. Rank B13.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** Under `--disk 128M` it filled 700 MB in seconds, and lost its memory.

**Cause,** from reading. `reclaim` in `store/volume/cow/file.go` frees nothing while a snapshot is open, not even blocks that are newer than it.

**Test.** `storage/backup_pins_disk.py` and `storage/copy_pins_disk.py` in `test/known`, expected to fail.
