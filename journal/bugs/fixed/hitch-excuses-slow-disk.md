# A home whose processors stall now and then keeps a busy app on its throttled disk.

Status: fixed. Rank C.

**Found by** CI, where `TestThrottledDiskOnTheHome` took 12.5 s and later 15.3 s of its 10. After the first we wrote the cause down and left it, and the second refused a day's work.

**Cause.** A starved node's log lags whatever its disk does, so a lag of under ten of its waits for a processor is excused. The wait that counted was the *longest* of late, which fades by a quarter with each sample.
One stall of 100 ms so excused three samples, and each of those took two off the 4 s of patience. With a stall every half second the stack never moved.

**Fix.** The sampler already wakes every 5 ms, so it counts its own turns during each step of the log. A step that outlasts ten of them is not explained by the processors, however long one of the waits was.
A sample that lags and may be starved now counts neither for the disk nor against it.

| With 100 ms for each sync, 32 writers, and the home stopped for 100 ms in every 500 | Answered after |
|---|---|
| Before | 12.0 and 12.1 s, which is 2 s after the stalls had ended |
| After | 4.8, 4.9 and 4.9 s |

**A wrong guess:** that the other tests' writes had counted as the node's own bulk work. That rule applies only for 35 s after a build, and this app has none. Beside a writer of 25 MB a second it moved in 5.0 s.

**Not shown** is that the two runs in CI had this cause: their logs have only the last sample. The first one's neighbours did show it.

**Cost.** A node that is starved for only part of the time, and whose log lags all of the time, gives a crowded stack up sooner. `TestStarvedNodesRefuseInTimeAndKeepTheirStacks` passed both ways.

**Test.** `TestThrottledDiskOnAHomeWithHitches`, in `make test-long`, failed 2 runs of 2 without the fix. A row of `internal/stack/home`'s table has the rule.
