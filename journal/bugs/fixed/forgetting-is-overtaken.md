# After a wake, a Python app that had cached 1,900 of Redis's keys served expired ones.

Status: fixed. Rank B.

**Found by** a tester, a model, in six runs of six: 8 to 20 of 20 expired sessions were valid, in one app for half a second. No release has it.

**Cause.** [A fix for slow wakes](../open/tracking-client-slows-wake.md) had clients with up to 2,000 keys forget them all, in no order. We had guessed that any client reads that many notices at once. One that fetches each key again does not, nor one that pauses after each notice, as redis-py's manual shows.

**Fix.** That fix is undone, since it had now given [wrong answers twice](flood-of-notices-serves-expired.md). Clients hear only of what has expired.

**Cost.** A client with few keys beside a very large cache [wakes slowly again](../open/tracking-client-slows-wake.md).

**Test.** `TestAClientOfALargeCacheIsNotFloodedWithNotices`.
