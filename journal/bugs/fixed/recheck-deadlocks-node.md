# One bad block could deadlock a node, which then ignored SIGTERM.

Status: fixed. Rank C.

Found by the tester of quorums, a model, as `recheck_deadlocks_node`.

**How it showed.** A home read a bad block while both other nodes were down and `status` was being watched. The app answered 503 for good, `recover --list` hung on that node, and it would not stop.

**Cause.** A replica's disk work runs as jobs, one at a time. The job that checks a condemned machine again unloaded the replica, which made its members unknown. The check then met the block and asked whom to fetch it from,
and that question became a job behind the check. Any job that closes a replica could hang in the same way, on a copy that was healing a block as it was sent.

**Fix.** `Host.Members` answers from the last members that the replica knew, and never queues behind a job once it knows any. The check also reads the log first, so that other questions do not wait for it.

**Cost.** One more read of the log for each check.

**Test.** `TestAMachineThatIsBeingCheckedCanAskForItsMembers`.
