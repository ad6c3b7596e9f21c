# An image's `VOLUME /data/uploads` was not there.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** Docker makes such a folder at the start, so it need not be in a layer. `deploy` made only those outside `/data`.

**Fix.** It is added to what the image has in `/data`.

**Test.** `TestAVolumeWithinDataIsMade`.
