# A small upload with very long names can exhaust a node's memory.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 3.8 MB took a node past 1,500 MiB.

**Cause,** from reading. `stack/bundle/unpack.go` keeps a substring of each tar name, which pins the whole name, and checks the length of the substring alone.

**Test.** `tenants/upload_names_fill_memory.py` in `test/known`, expected to fail.
