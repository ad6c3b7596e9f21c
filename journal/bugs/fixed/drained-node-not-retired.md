# Drained nodes that are stopped at once stay listed as down, and after a large shrink no remaining node can restart.

Status: fixed. Rank C1.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** After ten nodes were drained to three, a restarted one waited for ever for four neighbours to vouch for its disk.

**Cause.** A drained node does not announce its retirement; only its neighbours' probes do (`cluster/member/probe.go`). A node that reaches few
neighbours retires nobody, so the departed still count as witnesses.

**Fix.** A drained node that stops retires itself, and hands that record to its neighbours in a greeting before it exits. For machines that are switched off without that, the silence of a draining node
no longer counts against a prober's own connections, so the survivors declare them gone. The number of witnesses that a start needs is unchanged.

**Cost.** A drained node's stop can take a second longer. One that is killed within 3 s of its drain is listed as down; drain it again.

**Test.** `TestADrainedNodeThatStopsAtOnceLeavesTheList` and `TestANodeRestartsAfterMostOfItsNeighboursWereDrainedAndSwitchedOff`. The finds were `shrunk_cannot_restart` and `drained_stays_listed`.
