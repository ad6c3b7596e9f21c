# A restored cluster had no bills from before.

Status: fixed. Rank B.

**Found by** a model that read the manual, at `3674944e`.

**How it showed.** After `restore-cluster`, every account had used nothing, so the month of the loss could not be billed.

**Cause.** Books were in the stacks' logs and the directory alone.

**Fix.** The roster's keeper stores the sum of each account's books every ten minutes, from the replicas' files and without loading a log. A whole restore into another cluster adds that to `(earlier)`, once, and stores it in the new lineage. A keeper that cannot reach the store writes through another node. A tester found both of these missing in the first fix. A book in each link was the other way, but a site or an app that only reads makes no new points, and a copy of an app would bill its original's past again.

**Cost.** One call to each replica of an account's app, and one small object for each account, in each round. Rounds are spaced so that they take at most a twentieth of the time.

**Left.** The last ten minutes are lost, the sum has no line for each app, and the operator's own apps begin at zero. An app that is lost and restored within a cluster that lives on loses its book. A crash still costs the last minute: to keep that would take a commit for each request.

**Tests.** `TestAnAccountsBillOutlastsItsCluster`.
