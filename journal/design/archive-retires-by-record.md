# The archive retires a thing only on a record

Topic: Data and ownership. What is absent from the cluster may be lost, so it stays in the archive until a note says that it was removed.

**Problem.** The archive mirrored the cluster, [losses included](../bugs/fixed/archive-forgets-what-was-lost.md), and took [the newest history](../bugs/fixed/archive-deletes-rival-history.md) for the only one.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| Where a removal is noted | In the directory, in the entry's own shard, before the entry goes | In the store, `destroy` would wait for it. Trusting absence while a shard keeps its members fails for a lone node on an old disk |
| How long notes stay | The last 256 holders of each key | Deleting a note once a roster has it would let a slower writer of the roster undo that. A cluster with no archive needs them too, for a repeated restore |
| Nodes of an earlier release | The roster mirrors the directory until all nodes leave notes. Apps that left before are named, and restored on request | Keeping all would revive a token that such a node had revoked |
| A token that was lost | It is restored, with a line that says so. `tokens revoke` leaves its note even if the cluster lacks the token | Dropping it would again retire by absence |
| Proof that a chain continues another | The history has the other's last point, or the epoch that uploaded it still runs | Numbers and times prove nothing: a log that went back grows past both |
| Several apps of one name | Restore the one that was not destroyed, or else the latest, and name the rest | Refusing would break every script that restores a name which is used again and again |

**What remains.** A note is lost with its shard if no roster has read it yet. That removal is then undone by a restore, like any other of the last seconds before a loss.
