# A mark lacked rows that were confirmed with `synchronous_commit=off`.

Status: fixed. Rank B.

**Found by** the tester of the operator's tools, a model: `mark_lacks_async_commit.py`.

**How it showed.** A row was inserted and a mark made. A fork at that mark lacked the row, 9 times of 9. So did a fork after `sleep`.

**Cause.** `Epoch.Mark` assumed that the database had synced all that it had confirmed. Such commits stay in PostgreSQL's memory for up to 0.6 s, and a sleep froze them there.

**Fix.** A session commits one empty log message synchronously, if any of the log is unflushed. That precedes each mark, fork, deploy's and restore's point, and each freeze within 3 s of a request, tunnel or command. If the session is refused, the node waits the 0.6 s.

**Not chosen.** `CHECKPOINT` writes every dirty page. Waiting alone would add 0.6 s to each move.

**Cost.** One session at those times. An idle sleep has none. A database that hangs delays a point by 10 s and a sleep by 1 s, which then go on without the flush. The points that follow writes by themselves ask for none, and the next one has the rows. It [missed workers' commits](points-lack-workers-async-commits.md).

**Test.** `TestPointsHoldAsynchronousCommits`.
