# The help of `restart` said that it drops no requests, which the manual does not promise.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead, and confirmed by reading.

**Cause.** A restart is switched in as a deploy is. With a fixed port or files in `/data` the old version stops first, and a request that waits 4.5 s for the new one gets a 503.

**Fix.** The help says what the manual does. Only words changed, so there is no test.
