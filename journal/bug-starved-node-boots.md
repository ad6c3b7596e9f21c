# A node that is starved for 1.5 s, or a drain of a slow disk, makes awake stacks boot with an empty cache.

Status: open. Rank C5.

From the developers' own runs and reading; they are models. It is known bug 26.

**How it showed.** It was seen in fault tests. See [starvation](starvation.md).

**Cause,** from reading. The other replicas take the silent home for dead and claim its stacks, which have no current image.

**Test.** `load/starved_home_boots.py` in `test/known`, expected to fail. It gives the home about a thousandth of a core.
