# A listing of a folder in `/data` that is open across a sleep skips or repeats names.

Status: open. Rank B9.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** Of 5,000 files, 2,046 were never returned when the app deleted as it went, and 1,023 came twice when it added files.

**Cause,** from reading. `ReadDir` in `store/volume/listing.go` hands out positions in a sorted listing that lives in the mount's memory. After a wake the old
position indexes a new listing.

**Test.** `storage/readdir_skips.py` in `test/known`, expected to fail.
