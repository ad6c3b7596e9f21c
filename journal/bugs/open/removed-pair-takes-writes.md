# Two removed nodes that still run, cut off together, acknowledge writes that the app then lacks.

Status: open. Rank A.

Found by the developers and a tester, all models.

**How it shows.** After `remove` and `recover`, or `destroy --lost`, the two go on serving their own clients, [even by a domain that has moved](../fixed/hint-reaches-old-app.md).

**Cause.** They are a quorum, and no word of the removal reaches them.

**Fixed: the writes were out of reach.** They went to `groups.discarded`, which no verb could open. A node that has joined anew now compares each discarded replica with its stack, after any recovery, and one with writes that the stack lacks becomes a fork.
That also serves a machine that was given up too soon, and one that ran on an old disk. An app that was destroyed is passed over.

**The acknowledgement cannot be prevented.** The two receive exactly what they would if all the other nodes had died, and in a cluster of three they must then serve.
A lease from most nodes would help only clusters of five or more, rest on clocks, and stop every stack on the small side of an ordinary partition. It was not built.

**Cost.** Each start asks the directory once for each discarded replica, in the background, until that folder is deleted.

**Why no fix is possible.** The two hear exactly what they would if the others had died, and must then serve. A lease only moves the line, since any group that may outlive the rest can be removed while it runs, and it would rest on clocks. `remove` refuses a node that answers, and has the operator confirm that it is switched off. A dead machine can give no proof.

**Tests.** `TestWhatTwoRemovedNodesWroteIsKeptAsAFork`, `TestRecoveryGoesOnFromTheLastCopyWithoutItsImages` and `TestOneNodeThatWasGivenUpTakesNoWrite`. `TestTwoNodesThatWereGivenUpTakeNoWrite` is expected to fail.
