# A node that was cut off answered health checks for an app that had long woken elsewhere

Status: fixed. Rank B12.

**Found by** the proxy tester, a model: `proxy/cut_off_node_vouches.py`.

**How it showed.** The app failed its checks on its new home. Its old one answered `200 ok` for as long as the cut lasted, and 503 for every other path.

**Cause.** The answer came from the node's own copy of the stack's state. It was the one output that did not pass the gate.

**Fix** (`stateFor` in `stack/health.go`). A second replica must know the same revision. If none does, the state is confirmed through the log, or the check is refused.
Confirming every time would load the log and hold an election for each check of each sleeping app, which is the work that this answer exists to spare.
An owner that vouches for a part that is still asleep passes the gate.

**Limit.** The second replica may have stored a claim and not yet applied it. For that moment the answer is that of just before the wake.

**Cost.** One call to each other replica for a check of a sleeping app. Without a quorum the check gets 503.

**Test.** `TestANodeThatIsCutOffVouchesForNoSleepingApp`.
