# An upload with a negative size in it passes the limit of 8 GiB.

Status: open. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 289 KiB unpacked until the disk was full.

**Cause,** from reading. `bundle.Unpack` subtracts each entry's declared size from what is left.

**Test.** `tenants/upload_limit_negative_size.py` in `test/known`, expected to fail.
