# A long `logs` ended with an error if its reader, such as `less`, paused.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`, with a pause of 100 s.

**Cause.** A node waits 30 s for a client, since it holds the lines in memory. The client read no faster than it printed.

**Fix.** The client reads ahead by all the lines that it asked for, and 10,000 more. A follower that falls further behind is still cut, with an error, as any bound must do.

**Cost.** The client's memory for those lines.

**Test.** `TestANodeNeedNotWaitForTheReaderOfALog`.
