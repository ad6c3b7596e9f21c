# An orderly stop cut off the archive's upload of the point that it had just made.

Status: fixed. Rank A.

**Found by** the tester of the operator's tools, a model, at `a942fbd6`, as `clean_stop_abandons_upload`.

**How it showed.** A lone node got SIGTERM and exited with 0 after 2 s. A restore on another machine lacked the last 400,000 rows.

**Cause.** No step of the stop waited for the archiver. Nor did the roster get a last save.

**Fix.** The roster's keeper saves it as the stop begins, while the directory still has its quorums. The stop ends by waiting for the uploads that are due, for at most 30 s of its grace.
It does not wait for one that has failed, or for a store that gives no answer in 3 s. It logs the stacks that it leaves behind. Another replica uploads those, or the node's next run.

Leaving the upload to a replica that stays was considered. That node may be the next to stop, before it has noticed.

**Cost.** The tester's stop takes 21 s over its 25 Mbit/s, during which a lone node's apps are away. In a cluster they are already served elsewhere. With nothing due, nothing is waited for but the roster.

**Test.** `TestAnOrderlyStopFinishesItsUploads` in `test/ops`.
