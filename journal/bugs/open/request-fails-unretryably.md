# A request whose home dies, or that meets a damaged page with no second copy, fails and is not safe to repeat.

Status: open. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** The app has begun on it, and nobody can know what it has done.

**No fix is possible** for a home that dies: a repeat could run the request twice. For damage, the whole image would have to be read before the app runs, which ends wakes on demand. [The standby's copy](../../../docs/images.md#damage) covers it by default.

**Test.** `TestLateImageDamageWithoutAStandbyCostsOneRequestAndOneBoot`, of which the first reply is expected to fail.
