# A listing of a folder in `/tmp` that is open across a sleep skips and repeats names.

Status: fixed. Rank B9.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Of 3,000 files about 750 came twice and 750 never.

**Cause.** `saveTempFolder` in `engine/fdstate/temp.go` sorts the names, so the rebuilt tmpfs numbers them differently, and the descriptor is put
back at its old offset.

**Fix.** A save waits while a folder outside `/data` is listed in part, and stops the app cleanly if that lasts. A listing that the kernel has finished, as it does at once for a few hundred names, is kept.
Making the files in their old order would not do: offsets have gaps, and those of `/app` depend on the node's file system.

**Test.** `TestPassingStateIsBusy/listing`. The find was `tmp_listing_repeats`.
