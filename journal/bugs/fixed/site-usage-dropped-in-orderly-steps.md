# A restart, a drain or a stop of all nodes dropped a site's requests from its bill.

Status: fixed. Rank B.

**Found by** two testers, models, at `3674944e`.

**How it showed.** Downloads that ended during an orderly restart, or after a drain had moved the replica, were billed as nothing. A stop of three nodes, 2 s apart, lost a third of all requests. The figures were called confirmed.

**Cause.** Such counts wait in their node's memory. A stop committed them before it had ended its requests, and gave up without a quorum. A node that no longer had the replica threw them away. A destroy collected them before its seal, while the site still served.

**Fix.** A count is kept until a log has it or the app is gone. A stop tries again after its last request, and leaves the rest in a file, which the next start sends under the same numbers. A node without the replica sends at once to those that the directory lists. A destroy collects again after its seal. While a site's replica is away, its figures are called unconfirmed.

A review had also found that a report could depose an owner which was listed as down but still served. While an epoch is open, a report now waits for its owner or a new leader.

**Cost.** A stop takes up to a second longer if it has counts and no quorum.

**Left.** A download that ends after its site is destroyed is not billed. A book remembers eight senders, so a report whose answer was lost at a stop is counted twice if its node stays away, and keeps its replica, through eight restarts of the others.

**Tests.** `TestASitesRequestsOutlastAStopWithoutAQuorum`, `TestADownloadThatOutlastsItsReplicaIsBilled`, `TestWhatAStopCannotCommitIsCountedOnceAfterTheNextStart`.
