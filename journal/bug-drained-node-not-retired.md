# Drained nodes that are stopped at once stay listed as down, and after a large shrink no remaining node can restart.

Status: open. Rank C1.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** After ten nodes were drained to three, a restarted one waited for ever for four neighbours to vouch for its disk.

**Cause,** from reading. A drained node does not announce its retirement; only its neighbours' probes do (`cluster/member/probe.go`). A node that reaches few
neighbours retires nobody, so the departed still count as witnesses.

**Test.** `cluster/shrunk_cannot_restart.py` and `cluster/drained_stays_listed.py` in `test/known`, expected to fail.
