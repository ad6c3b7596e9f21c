# A container image with one very deep path makes the client run out of memory.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** An image of 600 KB took it past 1,500 MiB.

**Cause.** `writeFolder` in `user/oci/tree.go` keeps a whole path for each level, and only the node limits depth.

**Fix.** The client applies the node's limits on a path as it reads each entry, and again where links have made a path deeper. It keeps only the fields of a header that it
uses, as the rest can take a megabyte, and bounds the number of entries and of implied folders.

**Test.** `TestADeepPathIsRefusedBeforeItIsBuilt`. First shown by `tenants/deep_image_crashes_client.py`.
