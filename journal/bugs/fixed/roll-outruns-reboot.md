# `roll --reboot` takes a package's restart for the reboot, and takes two machines down at once.

Status: fixed. Rank C.

**Found by** a tester, a model, in 3 of 3 runs at `3674944e`.

**How it showed.** The command upgraded Tidewell and then rebooted. The roll called the node back while it was stopping, and ran the next command. Requests failed for up to 51 s.

**Cause.** Any new process ended a turn, and a node that had been told to stop still answered as one that could stand in.

**Fix.** A turn of reboots ends only when the kernel's boot has changed, or the new process has found no marks in the machine's memory, which is what a container has for a reboot.
A node says when it is stopping, and the roll waits for any such node in the cluster.

**Cost.** With `--reboot`, a command that only restarts now stops the roll after 3 minutes.

**Tests.** `TestARestartIsNotTakenForTheReboot` and `TestANodeThatIsStoppingIsNeitherBackNorAStandIn`.
