# A new database takes a version that only its home has, and a drain puts an app on a node without its version.

Status: fixed. Rank C.

**Found by** a review and then a tester, both models, in 6 of 6 runs at `3674944e`.

**How it showed.** PostgreSQL 18 was being installed node by node. A database made on the first got 18, and gave 503 once that node died. In the other case a drain ended with 0, and left the app failing on the one node without 18, though both other replicas had it.

**Cause.** A first boot took its home's newest version. Only `db upgrade` asked other nodes, and neither repair nor the choice of a home knew of versions.

**Fix.** Each node announces its major versions in its record.

- A new database gets the newest version, up to its home's choice, that every node has. With none such, it is one that its replicas have. A replica of an earlier release is asked.
- Repair passes over a node that lacks the version, or whose release is too old for the app or its account. It uses one only for a missing copy with no other place, since data comes before service.
- `drain` and `move` refuse before they change anything.
- A replica without the version gets no images, and leaves a wake to one that has it.

The version is read from the database's own volume. A field in the stack's state would have been quicker to read, but every existing stack would lack it, and a rewind, a restore and an upgrade would each have to keep it true.
The volume is read only if one of the stack's replicas has a version that the node in question lacks, so never on like nodes.

**Cost.** While the nodes differ, a first boot may run `initdb` in place of copying the prepared database. A stack at home on a node that lacks another replica's version reads one more block at each wake.
Extensions are not compared, and neither are the versions of a stack's older points.

**Tests.** `TestADatabaseGetsAVersionThatAllHaveAndRunsOnlyWhereThatIs`, `TestADrainGoesOnlyWhereTheAppCanRun` and `TestRepairPrefersANodeWhereTheAppCanRunButMakesItsCopyAnyway`.
