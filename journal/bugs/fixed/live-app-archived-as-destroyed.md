# The archive called a live app destroyed, and a whole restore left it out.

Status: fixed. Rank A.

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** An app lost its name and was restored from the archive. The copy was then destroyed, so that `recover` could give the original its name back. After the cluster's loss the original stayed away.

**Cause.** Destroying a restored app retires its origin, so that a repeated restore does not undo that. Nothing took the note back.

**Fix.** Giving a stack its name again takes the note back first, and a roster counts no app as destroyed that has its name.

**Test.** `TestAnAppThatHasItsNameAgainIsNotDestroyed` and `TestAStackGetsItsLostNameBackUnlessAnotherHasIt`.
