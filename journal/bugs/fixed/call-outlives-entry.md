# A call went on at the app's home after the node that it came through was lost, and its client was not told that it might.

Status: fixed. Rank B.

Found at `5369cf9` by the testers of the core and of the operator's tools, both models (`core1/failed_deploy_takes_effect.py`, `core1/lost_entry_keeps_locks.py`,
`core1/deploy_waits_for_lost_node.py`, `ops1/failed_change_takes_effect.py`).

**How it showed.** With the link between the two nodes cut, `deploy` failed, `releases` showed no change, and 20 s later the new version was live. A `psql` transaction kept
its locks for over a minute, and a deploy that was fetching files barred all others. A `rollback` whose node stalled and died failed with "is it running?", and took effect.

**Cause.** Only the node that opens a stream watched the other. The home wrote its announcement of the release into a dead socket, which succeeds. The client took
every error before the answer's header for a failure to connect.

**Fix.** The home watches the node that called it, for every forwarded call, and so does a fetch of a release's files. Before it records a release it has that node answer a ping.
Once the client has a connection, a change that gets no answer is reported as one that may or may not have taken effect.

**Cost.** A stall of a few seconds in the node that was called now ends its tunnels, commands and deploys, as a stall of the home always did.

**Tests.** `TestACallEndsWhenItsEntryFallsSilent`, `TestAChangeWithNoAnswerIsNotCalledAFailure`. The watch on a fetch has only its script, and the ping has no test.
