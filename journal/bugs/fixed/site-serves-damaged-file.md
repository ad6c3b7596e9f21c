# A site's replica served damaged files with 200, and lost ones as 404.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** After damage to one replica's disk, a page had wrong bytes under the right ETag, so good replicas then confirmed the client's bad copy.

**Cause.** The site trusted its unpacked files between their periodic checks.

**Fix.** Each replica lists the release from its archive, which it checks against the digest: every name, and a sum for each 32 KiB. The list alone decides what exists, and each block is checked as it is sent. A mismatch mends the release, for which the request waits up to 2 s. Otherwise it gets 503, or a cut answer if that had begun. A check at first use was not chosen, as it would miss later damage.

**Cost.** A release's first request waits until the replica has read its archive once, and a download holds a buffer of 32 KiB. Neither was timed.

**Test.** `TestNoDamagedByteIsServed`, `TestAListingHasBorrowedFilesAndOutlastsDamage`.
