# A node that is starved for 1.5 s, or a drain of a slow disk, makes awake stacks boot with an empty cache.

Status: partly fixed. Rank C5.

From the developers' own runs and reading; they are models. It is known bug 26.

**How it showed.** It was seen in fault tests. See [starvation](../../design/starvation.md).

**Cause,** from reading. The other replicas take the silent home for dead and claim its stacks, which have no current image.

**Tried.** The replicas bore an awake home's silence for 4 s, not 1.5 s. The stack still booted, in 2 runs of 2, and every real takeover would have been slower. A home that is starved for 20 s cannot be told from one that
is paused, whose stacks must answer within 10 s, so no patience meets both promises. Beside 60 busy loops at equal priority the stacks stayed in 13 runs of 13.

The drain of a slow disk was left as it is. It boots the stack on purpose, once requests have waited 2 s and another disk is four times as quick.

**Partly mended.** A home whose followers starve or stall, and from which nobody takes over, now [keeps its stacks](../../design/life-cycle.md#a-stall-is-a-phase). What is left is a home that is itself silent while requests come.

**Test.** `load/starved_home_boots.py` in `test/known`, expected to fail. It gives the home about a thousandth of a core.
