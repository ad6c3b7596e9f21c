# Requests for a domain that had moved, and their writes, went to its former app.

Status: fixed. Rank A7.

Found at `5369cf9` by two testers, both models, who tried the cluster's tools and the guards between tenants (`cluster/moved_domain.py`, `cluster/moved_domain_restart.py`).

**How it showed.** Ten seconds after a move, with no fault, the former app acknowledged 43 of 54 writes that came in bursts. A node that had been
stopped during the move did the same for 2 s after its start, to a single client.

**Cause.** The router treated domains like names, as hints that the home would check. But a stack does not know its domains, so nobody checked.
The first request to find an expired entry gave it a new time before it asked the directory, so that others need not wait; they all used the old owner, however
old. A failed read left that in place. And a domain that was not cached was read from the node's own replica of the shard, however far behind.

**Fix.** A domain's owner comes only from the shard's quorum, and is used for one second from when it was *asked for*. Requests share one read, which no client's
leaving cancels. One that joins a read checks that the read is not too old for it. A read starts at half the lease, so steady traffic does not wait.
`domains remove` waits out the lease, so after it returns no request is routed by the old entry.

**A test that asserted the bug.** An earlier test demanded that an expired entry be used when the directory has no quorum.
A node that is cut off from the quorum cannot know that no move has happened, so that test was replaced by one that demands an error.

**Cost.** Without its shard's quorum a custom domain gets 503, while `NAME.DOMAIN` still works. The first request after a quiet second waits for a quorum read.
A removal takes a second. A shard that `recover` brings back from an old copy may still lack a move, as it may lack any late change.

Since then [stacks know their domains](../../design/directory-failures.md), and the quorum is needed only when the stack does not.

**Tests.** `TestRequestsThatComeTogetherAllFollowAMovedDomain`, `TestASlowReadFromBeforeAMoveIsNotUsedAfterIt`, `TestADomainOutlivesNeitherItsQuorumNorItsRemoval`.
