# A small upload with very long names can exhaust a node's memory.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 3.8 MB took a node past 1,500 MiB.

**Cause.** `stack/bundle/unpack.go` keeps a substring of each tar name, which pins the whole name, and checks the length of the substring alone.

**Fix.** Names are copied before they are kept. The map's key is replaced on every assignment in Go, so the copy must be made before the first use, and not only
where a folder is added. Honest names could still take 3 GB (a million of 3,072 bytes), so all folders' paths together are limited to 64 MiB. Headers counted
against no limit at all, so the decompressed stream is now bounded too. A limited token has two uploads running on a node, and an upload ends with its client.

**Test.** `TestAFoldersNameKeepsNoHeaderInMemory`. First shown by `tenants/upload_names_fill_memory.py`.
