# A replica's folder that was lost while its node was down could stay lost until its stack's next wake.

Status: fixed. Rank C.

**Found by** the developers, who are models, by reading.

**Cause.** A node cannot miss a folder. The other replicas compare theirs with it once a message shows that it has restarted, but one that shares no other group with them sends none. The stack had two copies meanwhile.

**Fix.** Each start changes the node's row in the list of nodes. At any such change, each other node checks one group that it shares with it, and the answer shows whether it has restarted.

**Cost.** One check on each such node.

**Test.** `TestAFolderThatIsLostWhileItsNodeIsDownHeals` in `internal/cluster`.
