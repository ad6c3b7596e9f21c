# One lost page ended all loading ahead for its process, which then took a fault for each of the others.

Status: fixed. Rank C.

A lead of a tester, a model: with 192 damaged pages and no standby, six scans of a heap took 15 s, against 0.9.

**Cause.** [The feed](../../design/one-feed.md) dropped all its orders at any failure.

**Fix.** It leaves out only the portion of 1 MB that it could not read, and remembers that as a fault's window does. Neither tries what the other has failed at.
That also cured `TestADamagedPageIsNotAskedForAgainWithEachOfItsNeighbours`, which had failed in 5 runs of 600 and then in none of 500.

**Cost.** Each damaged portion may wait 3 s for a replica that hangs, beside the running app. The pages that lie in no layer are then left to faults.

**Test.** `TestALoadGoesOnPastAPageThatIsLost`.
