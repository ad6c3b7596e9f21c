# A durable Redis repeated all its work at a boot, and past five minutes never came up.

Status: fixed. Rank C.

**Found by** a tester, a model, on three nodes.

**How it showed.** After 25 s of `ZUNIONSTORE` a takeover took 27 and 31 s. After 7 minutes of it, each boot was killed and began anew. `deploy --redis volatile` succeeded over such a file, and left the app down.

**Cause.** Redis rewrites its file by size, and a costly command takes 60 bytes. A boot had a fixed time. The deploy dropped the error of the boot that follows its record.

**Fix.** The node adds up Redis's own times for commands that write, and asks for a rewrite at 1.5 s. The sum is in a file in Redis's `/tmp`, so it outlasts sleeps. An image without one owes all its work, and a boot owes the time that it took.
A replay is no longer killed while it uses the processor, so a long file of `62b2aab3` loads. The deploy prints a failure of that boot.

**Not chosen.** Redis's processor time alone needs no connection, but would rewrite a large cache for its reads.

**A wrong guess.** The node first connected for each question. During a long script that connection waited to be accepted, and a forced sleep then stopped Redis. It now keeps one.

**Left.** One command that runs for long is replayed whole if the node dies before the next rewrite ends. A Redis in an earlier image that has a password cannot be asked until it boots.

**Cost.** One more client of each durable Redis, and a rewrite of all keys for each 1.5 s that writes take.

**Tests.** `TestWorkThatAReplayWouldRepeatIsRewrittenAwayAlsoAcrossSleeps` and `TestAReplayOutlastsItsTimeoutOnlyWhileItWorks` in `internal/host`.
