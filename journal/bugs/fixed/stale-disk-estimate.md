# After one busy moment, wakes could avoid a node for good.

Status: fixed. Rank C9.

Found by `TestAHandshakeStartsReadingAndWakesNothing`, which failed on busy machines. It is known bug 37, and a part of 48.

**Wrong guess.** That the test only needed an idle machine. The node had stood at 135 ms for two minutes after the load had gone.

**Cause.** A disk's estimate changes only with work. It was reset after 10 s without any if it was over 250 ms a wake, but wakes go to a standby from 100 ms.

**Fix.** Any estimate that is worse than a new node's guess is forgotten after those 10 s. Moving the threshold to 100 ms was tried first, but the delay that wakes compare is a sum, of which the disk is one term.

**Cost.** A slow disk is misjudged for its first few reads after each rest.

**Test.** `TestAnyStaleEstimateOfASlowDiskIsForgotten`.
