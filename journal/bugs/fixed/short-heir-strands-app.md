# A pair goes on without a full disk, with an heir that can never catch up, and stays down once that disk has room.

Status: fixed. Rank C.

**Found by** a tester, a model, in 3 of 3 runs. It came with [going on without a full disk](../../design/seats.md), and was never released.

**How it showed.** A demoted node returned 240 MiB behind, with 150 MiB free, while one of the pair was full. The survivor made it its partner. After the full disk was freed, two good disks with every write still gave 503.

**Cause.** Any heir would do whose disk was not full. And an heir that finds no room gives back what it has fetched, so it never looked full, and was never outlived itself.

**Fix.** A disk that is only full is outlived only with an heir that is not short for the app, and after a fresh reading of its room. And a survivor whose repairs fail asks its partner whether its last fetch ran out of room. If so, it goes on with another node, which may be the first one again.

**Tests.** `TestAFullDiskIsNotOutlivedWithAnHeirThatHasNoRoom` and `TestAnHeirWhoseCopyDoesNotFitIsOutlivedInTurn`.
