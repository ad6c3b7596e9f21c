# After `domains add`, visitors got 404 or the former app.

Status: fixed. Rank B.

**Found by** a tester, a model, in its record of requests.

**How it showed.** For about half a second, if the domain had just been freed by `destroy` or by a removal that was still running.

**Cause.** Nodes go by a domain's holder for a lease of 1 s. Only `domains remove` waited that out, and only for its own caller.

**Fix.** The add waits, so it does not matter how the domain became free.

**Cost.** An add takes 1 s. `restore-cluster` adds eight domains at once.

**Test.** `TestAnAddedDomainLeadsToItsAppAtOnce`.
