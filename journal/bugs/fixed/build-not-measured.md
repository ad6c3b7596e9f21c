# A build can pass its disk limit, and one that leaves a huge sparse file hangs the app's deploys.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model. It covers known bug 22.

**How it showed.** A quick build wrote 400 MB under `--disk 128M`. After `truncate -s 4T`, the node spent a core even after Ctrl-C, and refused later releases.

**Cause.** A build is measured only at intervals, and not at its end. `bundle.PutFolder` cannot be cancelled and reads without a bound.

**Fix.** The folder is measured once more when the build ends, holes included. Packing stops at the limit of a release, and with its caller. While a build runs the disk's free room is
read 20 times a second, and the build is killed once more has gone since its start than is left. That also sees files that are open but deleted.

**What remains.** A running build can still pass `--disk` for up to a second, or by deleted files, within that share of the disk. It has no time limit but its client.

**Test.** "builds" in `TestALimitedTokenKeepsToWhatIsItsOwn`, and `TestPackingEndsAtTheLimitOrWithItsCaller`. First shown by `tenants/build_sparse_file_hangs.py` and `tenants/known22_build_passes_disk.py`.
