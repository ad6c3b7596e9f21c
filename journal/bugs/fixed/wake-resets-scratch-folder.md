# A scratch folder lost its own mode and time at each wake.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`. A folder of keys went from 700 to 755.

**Cause.** The sandbox makes that folder, so the image left it out and kept only what was in it.

**Fix.** The image lists such folders apart, in a field that earlier releases ignore, and the wake sets their modes and times.

**Test.** `TestAScratchFolderKeepsItsModeAndTimeThroughAWake`.
