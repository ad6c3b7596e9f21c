# Under mixed faults, requests have gone unanswered for 45 s.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 35.

**How it showed.** One run left 19 such requests, and its cold starts took 13 to 15 s. It showed again, with two requests, when the machine's load stood at about 200 and nodes took 30 s to start.

**Cause.** Not known for the requests. For the slow starts, stacks of the kernel showed one: a node removed the cgroups of dead nodes before it served, and each of some hundred removals queues for one lock of the machine.
That took 1 s at a load of 50.

**Partly mended.** The removal now runs beside the start. `TestTheTreesOfDeadNodesAreRemoved` shows that it still happens; no test shows the wait.

**Test.** None for the requests: no way to bring it about is known, short of swamping the machine.
