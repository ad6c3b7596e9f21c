# A drain that begins during a save can lose the cache, with no fault.

Status: fixed. Rank C.

**Found by** the simulation of planned steps, in 1 of 250 seeds.

**Cause.** A request listed the replicas, and was then held by the save. The successor joined and became the standby. The request offered the wake only to those on its list, and booted.

**Fix.** The replicas are read anew at each turn of the search.

**Test.** `TestARequestThatASaveHoldsFindsTheImagesOnAReplicaThatJoinedMeanwhile`.
