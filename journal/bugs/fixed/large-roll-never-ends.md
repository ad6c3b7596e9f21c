# A roll of thousands of nodes never ends, since some node or app is always unwell.

Status: fixed. Rank C.

**Found by** reading, by a model. A stand-in for 3,000 nodes then showed each case; no real fleet of that size was rolled.

| It met | Before | Now |
|---|---|---|
| A node that one unwell app always needs | It stopped there, and the next run began with the same node | That node waits for the end, after 30 s. The roll stops once no node has passed for `--timeout` |
| The same in a zone | None of its thousand nodes was touched | The rest go on, and those left are then tried one by one |
| A node that is silent to the API's node, or stopping | No turn began anywhere | Only its partners wait, up to one such node in 100 |
| An app that its owner breaks, or a node that dies long after its turn | It stopped, and repeated the turn | It goes on beside one app in 1,000, net of those that are mended, and one node in 100. It names them at the end, and ends with 1 |
| An app that crashes by itself again and again, and was up at the first look. A model saw that on five real nodes | It stopped when a look caught the app down | Its home names an app that has crashed twice in five minutes, and that may go on crashing as long as it starts. Our first rule excused it altogether, and [a run](../../runs/rolls-meet-faults.md) ended with 0 beside an app that no longer started |
| One node of a zone whose command fails, or that stays away | The next run rebooted the whole zone again | Those that are back count as done, unless harm has shown |
| A node that `prepare-reboot` fails on | It stopped there each time | Up to one in 100 are left out, and named |

Each look at all nodes also had every one of them ask the voters of all its groups, which is over a million surveys, and sent each the 3,000 IDs. That look is now a brief one.

**The share of apps** is also counted among the nodes that have had their turn alone. There it is zero for the first seven nodes of 400 replicas, so a bad command still stops the roll at the first app. Under 100 nodes and 1,000 apps, any harm stops it, as before.
We weighed comparing the rates on nodes before and after their turn. That has no control late in a roll, and in a small cluster one unrelated failure would excuse several.

**Cost.** Late in a large roll, a command can break up to one app in 1,000 before it is stopped. Turns may leave the order of the names.

**Tests.** Those of `large_test.go` in `internal/user/roll`, with 300 nodes, or `-nodes 3000`. Four of the five failed before; the other shows that a bad command is still stopped. Also `TestAnAppThatKeptCrashingBeforeTheRollStopsItOnlyIfItNoLongerStarts`, and `TestACheckupNamesAnAppThatKeepsCrashingWhileItIsWell` in `test/ops`.
