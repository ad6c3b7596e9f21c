# If the roster's keeper alone could not reach the store, no node wrote the roster.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** With one node of three cut from the store, a restore lacked a domain that was added 40 s before the loss, and had a token that was revoked then.

**Cause.** The keeper is the first node that is up, whatever it can reach.

**Fix.** After a failure it has the next two keepers try, one after the other, so there is still one writer at a time. Revocations and suspensions go the same way.

**Left.** A home that cannot reach the store keeps its apps' uploads, and shows that in `archive_lag_seconds`. A keeper whose store hangs takes two minutes to give up.

**Tests.** `TestNodesThatCannotReachTheStoreLeaveItToOneThatCan`.
