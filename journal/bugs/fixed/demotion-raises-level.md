# A write in the middle of a demotion raises the format level past the demoted node.

Status: fixed. Rank C.

**Found by** a tester, a model, in 2 of 2 runs at `3674944e`, in one app of three each time.

**How it showed.** The last node to be upgraded was down for a while. On its return it logged that it needed a newer Tidewell, and had no vote until it got one.

**Cause.** Between its two changes a demotion leaves only the upgraded pair as members, and the level followed the members.

**Fix.** A stack with under three members goes by the lowest level in the cluster too.

**Test.** `TestAPairInTheMiddleOfADemotionRaisesNoLevel`.
