# Replicas that had all been marked as damaged stayed so for good, though their data was whole.

Status: fixed. Rank A.

**Found by** a tester of operations, a model: `ops1/old_build_started_once`.

**How it showed.** The nodes were started once on `c14f7b6`, which cannot read the newer volume format, and then on the right build again. The app never answered again.

**Cause.** The old build took the format for damage and left its marker on each replica. Only a copy from a whole replica ever removed a marker, and there was none. A read error that hits all disks for a while ends the same way.

**Fix.** A marked replica that finds no whole one among those that answer reads its own data in full. If every checksum holds, it removes the marker. It tries at most every five minutes.
Checking at every start was not chosen: where a whole replica exists, the copy is the surer cure for a doubtful disk.

**Cost.** The replica does not vote while it reads.

**Test.** `TestMachinesThatWereAllGivenUpButAreWholeComeBack`.
