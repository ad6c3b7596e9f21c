# Workers that were to take half of the processors took up to twice all of them.

Status: fixed. Rank C.

**Found by** a model that reviewed the design.

**How it would show.** A drain of a large app, or `top`, starves the requests beside it. On 8 cores each started 16 workers, and each app that was drafted had its own.

**Cause.** Both halved `GOMAXPROCS`, which the node raises up to fourfold for its blocking threads.

**Fix.** They count processors. All drafts of running apps share one half between them.

**Cost.** On an idle node a draft's comparison may take twice as long. No request waits for that one.

**Test.** `TestDraftsOfRunningTreesShareHalfOfTheProcessors`.
