# An upload with a negative size in it passes the limit of 8 GiB.

Status: fixed. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 289 KiB unpacked until the disk was full.

**Cause.** `bundle.Unpack` subtracts each entry's declared size from what is left.

**Fix.** A negative size counts as zero. Refusing it would have made a stored archive with such an entry impossible to check or copy.

**Test.** `TestANegativeSizeLiftsNoLimit`. First shown by `tenants/upload_limit_negative_size.py`.
