# An outage of the directory deleted valid certificates.

Status: fixed. Rank C.

Found at `193cba1` by a tester, a model.

**How it showed.** With 2 nodes of 7 down, up to 14 names of 40 were issued again, and one or two were left with no certificate.

**Cause.** An entry whose shard had no quorum counted as missing. When the new one could not be stored whole, certmagic deleted the parts that had replaced the good pair.

**Fix.** Only the directory can say that an entry is missing, no order is made that could not be stored, and half a store is not undone. See [giving-up](../../design/giving-up.md).

**Tests.** `TestAnOutageOfOneShardCostsNeitherAnOrderNorTheCertificate`.
