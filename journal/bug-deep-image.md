# A container image with one very deep path makes the client run out of memory.

Status: open. Rank C11.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** An image of 600 KB took it past 1,500 MiB.

**Cause,** from reading. `writeFolder` in `user/oci/tree.go` keeps a whole path for each level, and only the node limits depth.

**Test.** `tenants/deep_image_crashes_client.py` in `test/known`, expected to fail.
