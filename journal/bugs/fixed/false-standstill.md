# A node took a pause of its process, or a leap of one peer's clock, for a standstill of its machine, and exited.

Status: fixed. Rank C.

**Found by** the tester of the fixes to membership, a model, at `84117483`, as `paused_process_taken_for_standstill` and `clock_leap_stops_all_peers`. Both came with [the watch for resumed snapshots](../open/resumed-snapshot-forks.md), and were never released.

**Cause.** A reading that had lain in the socket through a pause was trusted, so the next fresh one seemed to leap. And one peer's word sufficed, though a standstill makes all leads leap.

**Fix.** A reading is no older than its connection, and only the upper bound that follows may set or lower a lead. At a leap the node keeps that peer's messages from its logs, and asks its neighbours for their clocks.
It goes on if as many machines' leads have held as have leapt. One that it first read over 30 s after the last reading of the leaper does not count, since a standstill may lie between.

**Cost.** While the third machine is silent the two share no quorum, as after a reboot. If all neighbours answer and only the leaper can tell, as with two machines, the node still stops. Two machines that are resumed together now vouch for each other against a single third.

**Test.** `TestOnlyThisMachinesStandstillStopsTheNode` in `internal/cluster/standstill`.
