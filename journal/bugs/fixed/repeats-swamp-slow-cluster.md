# A slow cluster swamped itself with repeated messages.

Status: fixed. Rank C.

Found by the developers, who are models, as [the root of three tests' failures](../../design/shard-window.md).

**How it showed.** On starved nodes the queues only grew, and drains, repairs and listings timed out.

**Cause.** Candidates, leaders and surveys repeated what was unanswered after 20 to 320 ms, however long answers took.

**Fix.** Each message carries its sender's time and echoes the receiver's, so a node knows each round trip, queues included. Nothing is repeated before one and a half trips to the quickest of those asked.
A silent node has no trip, so a dead one is asked as often as before. With 400 ms each way, 60 elections and writes took 12,450 messages, and now 2,330; with 1 ms they take 1,570.

Rejected: a longer pause after each silence. It cannot tell slow from dead, and would delay the end of every partition.

**Cost.** About 20 bytes in a message. Just after a pause, a lost message can be repeated up to 3 s later. A survey still ends after a second. The starved runs of that entry were not repeated.

**Test.** `TestSlowAnswersBringFewMoreMessages`.
