# A large import on disks that are all equally slow can have its stack stopped as after a crash.

Status: fixed. Rank C.

**Found by** a tester, a model. `62b2aab3` does it too.

**How it shows.** Each of three disks writes 5 or 20 MB a second, and a request writes hundreds of megabytes. After 10 to 40 s the home logs that its disk is far slower than the others', and gives the stack up. All open requests are cut.

**Cause.** A home whose log stayed a second behind the other two took that for the whole comparison. Under a bulk load the home's is the last of three equal disks: at 5 MB/s a step of 16 MB took it up to 9 s.

**Fix.** A lag that has reached 1 MiB proves nothing if the other disks have both been slow in the last 10 to 20 s. If they have not, a request without a crowd moves only once a step has taken 7 s.

| Tried | Imports that were cut |
|---|---|
| As it was | 2 of 2 |
| The lag must be four times the others' worst recent delay | 2 of 10. They report 22 ms between two syncs of 3 s |
| The rule above, asking the others only while they commit | 2 of 7. That leaves out their longest stalls |
| The rule above | 0 of 12, at 5 to 80 MB/s |

**Cost.** A disk that hangs in a lone import is left after 7 s, not 4, and up to 20 s later if the others had just been swamped too. Small commits are judged as before.

**Tests.** `TestHomeKeepsAStackWhoseLoadSwampsTheOtherDisksToo` and `TestAStackMovesOnlyWhenStayingCostsMore`, and `load/equal_disks_move_stack.py` in `test/known`.
