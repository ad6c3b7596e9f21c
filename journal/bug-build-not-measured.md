# A build can pass its disk limit, and one that leaves a huge sparse file hangs the app's deploys.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model. It covers known bug 22.

**How it showed.** A quick build wrote 400 MB under `--disk 128M`. After `truncate -s 4T`, the node spent a core even after Ctrl-C, and refused later releases.

**Cause,** from reading. A build is measured only at intervals, and not at its end. `bundle.PutFolder` cannot be cancelled and reads without a bound.

**Test.** `tenants/build_sparse_file_hangs.py` and `tenants/known22_build_passes_disk.py` in `test/known`, expected to fail.
