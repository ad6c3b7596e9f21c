# A drain after a package update could empty a cache.

Status: fixed. Rank C5.

Found by the checker's operator, a model, in a run of faults. It is known bug 24.

**How it showed.** A drain's successor woke a stack 200 ms before it had fetched the old `redis-server` that the image maps, took the image for unusable, and booted.

**Cause.** The leaving node holds requests only until some replica has the images. The kept files follow in a later call.

**Fix.** A restore that lacks a kept file fetches it from the other replicas, and gives up its turn among the node's wakes meanwhile. Making the successor deny that it has the images would not do: a request can reach it without that question.

**Cost.** If a replica stalls in that fetch, the boot is put off for up to 20 s. A refusal can be retried, and an emptied cache cannot be refilled.

**Test.** `TestAWakeFetchesTheFilesThatItsNodeLacks` and `TestAStackBootsIfNoReplicaHasItsFiles`.
