# A first node on an empty or old disk started alone although a former neighbour was running

Status: fixed. Rank A.

**Found by** the core's tester, a model, on the real programs, in two forms. `5369cf9` has it too.

**How it showed.** The first node has no `--join`. Its disk was wiped, or put back to a snapshot from when it was alone, while the others lost power. One of those was back, and waited for its neighbours.
The wiped node founded a second cluster, answered 404 for the app, and acknowledged a deploy and a row that were later set aside. The one on a snapshot served old rows, and acknowledged 154 writes that were then discarded.

**Cause.** Such a node listens for 1.2 s, and relies on its neighbours to call more often than that. They did so from their probe loop, which begins only once their own disk is vouched for.
A waiting node called one random address after each round of questions, and a round takes 4 s beside a machine that is off.

**Fix.** From its first moment, a starting node greets each seedless neighbour as often as its probes would.

**What it could harm.** The tester proposed a knock, which also makes a running second cluster yield. We left that out: one old disk, booted beside a cluster that was founded anew with the same key, would have made that give up its data.

**Cost.** One handshake every 0.3 s while a neighbour of the first node starts. A first node cannot found a new cluster while such a neighbour of its old one runs.

**Test.** `TestANodeThatWaitsForItsNeighboursKeepsCallingASeedlessOne`. The tester's script passes in both forms.
