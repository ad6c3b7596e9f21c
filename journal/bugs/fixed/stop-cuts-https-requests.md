# One stream on a node's plain port made its orderly stop break off HTTPS requests.

Status: fixed. Rank C.

**Found by** a tester, a model: requests of 1 s got 502 or no answer.

**Cause.** The ports were shut one after the other, under one limit of 10 s. HTTPS went on accepting while the plain port waited, and then had no time left. Nor had the requests of other nodes.

**Fix.** All three are shut at the same moment.

**Test.** `TestAStreamAtOneDoorKeepsNoOtherOpen`.
