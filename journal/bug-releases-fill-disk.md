# Deploys of large files can fill the nodes' disks, whatever the app's `--disk`.

Status: open. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** Three disks went under 30 MiB free, and a neighbour's writes failed.

**Cause,** from reading. `bundle.Store.Put` has no quota and leaves no reserve, and ten releases are kept.

**Test.** `tenants/releases_fill_disk.py` in `test/known`, expected to fail.
