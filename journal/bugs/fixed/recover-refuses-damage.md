# `recover` refused a stack with two damaged replicas and a whole one

Status: fixed. Rank C1.

**Found by** a tester of operations, a model.

**How it showed.** The stack answered 503 for good. `recover` said that it had its quorum, since all three nodes were up, and `remove` takes no node that is up.

**Cause.** Only silent nodes counted against a quorum.

**Fix.** A member also counts as lost if it answers without a log. So does one whose data is damaged and whose log no longer reaches back to the best whole replica: it refuses that one its vote, and has nothing to give it.
A log that could not be read may read well after a restart, and two such would be a second quorum. So the survivor first has each of them *forsake* its replica, which renames the log.
Before that a replica checks its data once more, and stops the recovery if it is whole.

The test found a second fault in that check: a replica that had lost all of its data files opened as empty, and passed. It must now also fit its log.

**Cost.** Two optional fields in messages. Nodes of an earlier release count only silence, as before.

**Tests.** `TestOneWholeReplicaIsSalvagedBesideTwoThatAreDamaged` and `TestAForsakenLogStaysLostWhenItsDiskReadsAgain` in `internal/store/group`, and `TestAStackWithTwoDamagedLogsIsRecoveredFromTheThird` in `internal/cluster`.
