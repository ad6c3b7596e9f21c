# A node that is starved for 1.5 s makes awake stacks boot with an empty cache.

Status: partly fixed. Rank C5.

From the developers' own runs and reading; they are models. It is known bug 26.

**How it showed.** It was seen in fault tests. See [starvation](../../design/starvation.md).

**Cause,** from reading. The other replicas take the silent home for dead and claim its stacks, which have no current image.

**Tried.** The replicas bore an awake home's silence for 4 s, not 1.5 s. The stack still booted, in 2 runs of 2, and every real takeover would have been slower. A home that is starved for 20 s cannot be told from one that
is paused, whose stacks must answer within 10 s, so no patience meets both promises. Beside 60 busy loops at equal priority the stacks stayed in 13 runs of 13.

The drain of a slow disk also booted the stack, on purpose. It [now waits](starved-hand-over-refuses.md#fixed-a-planned-step-no-longer-judges-its-disk).

**Partly mended.** A home whose followers starve or stall, and from which nobody takes over, now [keeps its stacks](../../design/life-cycle.md#a-stall-is-a-phase). What is left is a home that is itself silent while requests come.

A home that has stalled and then answered in the last 15 s now gets eight times that stall, up to the 3 s after which its connection is closed. Under quotas of 1 to 1.5% of a core for 20 s, stacks booted in 4 runs of 8, against 8 of 8 before.
Those that stayed served next to nothing: 43% of the requests got a 503, against 19%. Such a home is also taken over up to 2 s later if it then pauses for good. `TestAHomeThatHasLatelyStalledAndAnsweredGetsMoreTime` shows both.

**Test.** `load/starved_home_boots.py` in `test/known`, expected to fail. It gives the home about a thousandth of a core.
