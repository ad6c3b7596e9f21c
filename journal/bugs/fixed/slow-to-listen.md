# On a busy machine, a node could take over 2 s to listen.

Status: fixed. Rank C.

**How it showed.** Two tests of `test/chaos` broke `start-time` while the host took half of the machine's time. Clients got a refused connection where they were owed a 503.

**Cause,** by reading. Before it listened, a node ran `postgres` for its version, built a trial sandbox, and at its first start synced its folder, key and token. Each waits for locks or a disk that the whole machine shares.

**Fix.** It listens first. If that fails it goes on to the checks and tries again, so "not root" and "another node is running" still come before "permission denied" and "address already in use".

**Cost.** At a first start, an open port no longer means that `DIR/token` exists. Any answer but the 503 does.

**Test.** `TestANodeRefusesWhileItChecksItsMachine` gives the node a `postgres` that hangs. Without the fix it got no answer in two minutes.
