# The bill beside the visitors' own count

Topic: Tests and measurements. Through a deploy, a roll, two drains and a stop of all nodes, `usage` equalled the count of 15,845 requests in every figure that a client can see.

`TestTheBillEqualsTheVisitorsCountThroughEveryPlannedStep` runs five nodes with one account. It has a site, a busy app of which a quarter of the answers are 500, an app that exits at one request in six, and one that sleeps between its requests.
Eight clients send through all nodes at random, from 3 s before each step until 3 s after it. Then they pause, and the two counts are compared for each app.

| At the end, both counts had | Requests | Errors | Refused | Bytes in | Bytes out |
|---|---|---|---|---|---|
| The site | 7,864 | 0 | 0 | 0 | 525,462,893 |
| The busy app | 7,672 | 1,905 | 0 | 11,464,652 | 19,174,560 |
| The app that crashes | 229 | 54 | 52 | 353,252 | 577,910 |
| The sleeper | 28 | 0 | 0 | 42,441 | 65,397 |

They were also equal after each of the five steps before. No request was broken off.

This is one run, on three cores of a busy machine. Processor time, memory and awake time are not compared here, since no client sees them: `TestUsageAgreesWithTheKernelAndTheClient` does that.

The two runs before it failed:

- The roll stopped for the app that crashes by itself. The test now runs it again, as the message says.
- [Starting nodes had refused 45 requests](../bugs/fixed/starting-node-refuses.md), which no bill counted.
