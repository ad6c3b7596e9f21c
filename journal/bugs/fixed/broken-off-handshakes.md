# Quick refusals could each cost a handshake that was broken off.

Status: fixed. Rank C.

**Found by** a developer, a model: `TestAHomesRefusalsCostNoConnections` failed in 1 of 60 runs with the race detector.

**Cause.** An entry opens a stream to the likely home ahead of need, and gave that up when the request ended. While requests were quicker than a handshake, none was finished, and each began another.

**Fix.** That handshake gets a second of its own.

**Test.** The same, which shows it only now and then. Its 100 refusals cost up to 25 handshakes in 30 runs before, and at most 4 in 120 runs after.
