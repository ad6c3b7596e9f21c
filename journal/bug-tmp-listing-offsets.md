# A listing of a folder in `/tmp` that is open across a sleep skips and repeats names.

Status: open. Rank B9.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Of 3,000 files about 750 came twice and 750 never.

**Cause,** from reading. `saveTempFolder` in `engine/fdstate/temp.go` sorts the names, so the rebuilt tmpfs numbers them differently, and the descriptor is put
back at its old offset.

**Test.** `images/tmp_listing_repeats.py` in `test/known`, expected to fail.
