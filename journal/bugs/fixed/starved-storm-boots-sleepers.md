# When all replicas were starved, a sleeping app booted on the one without its images.

Status: fixed. Rank B.

**Found by** a tester, a model. Visitors came to thirty sleepers while a quota left each of three nodes 0.06 of a core, 5 s at a time.

**How it showed.** One to four apps booted with an empty cache in each run, though both copies of their images were whole, on nodes that were up.

**Cause.** The home's claim timed out, and then the standby's. The search took each for a node that cannot serve, and went on to the third replica. Its claim was the youngest, so it committed when the shortage ended.

**Fix.** A node whose claim is slow now says that it waits for a quorum. After that answer a search asks only replicas with the images, and otherwise refuses.
The node withdraws the answer once it is shown to be at fault: six times it has had the processors, and a quorum of the others has answered and made a quick sync. So a holder whose disk hangs is passed over as before.
It asks each of them through the other too. At first it asked only directly, and a tester showed that one cut link then kept a sleeper on a hung disk for good.
The word that withdraws a failed claim was given up after 100 ms, which a starved node needs just to send it. It is still waited for that long, but goes on for 10 s.

A replica that is asked for images and lacks them now tells of a later revision, since the asker may be waiting for members that have changed. Telling of any later epoch made the search loop: one that has missed a withdrawal reports the withdrawn claim.

Judging the holder's own disk was rejected: on a starved node every sync looks slow, and one file can hang on a disk that works.

**Cost.** While the only holder is starved and answers, requests get 503 where a boot elsewhere might have served them. Nodes of the last release take the new answer for a plain refusal.

**Tests.** `TestAShortageThatAllReplicasShareBootsNoSleeper`, `TestTheOnlyHolderIsPassedOverIfItAloneCannotCommit` and `TestNoReplicaWithoutImagesIsTriedOnceOneWaitsForAQuorum`.
