# A large import on disks that are all equally slow can have its stack stopped as after a crash.

Status: open. Rank C.

**Found by** a tester, a model. `62b2aab3` does it too.

**How it shows.** Each of three disks writes 5 or 20 MB a second, and a request writes hundreds of megabytes. After 10 to 40 s the home logs that its disk is far slower than the others', and gives the stack up. All open requests are cut.

**Cause,** by reading. A home whose log stays behind the other two, by steps of a second, takes that for the whole comparison: `Signs.SlowerThan` then accepts any delay of theirs. Under a bulk load one of three equal disks is behind in just that way.

**A way.** Compare how much each replica has stored over the whole wait. Not attempted: the same rule moves stacks off [failing disks](../../design/slow-home.md), so a change needs those runs again.

**Test.** `load/equal_disks_move_stack.py` in `test/known`, expected to fail.
