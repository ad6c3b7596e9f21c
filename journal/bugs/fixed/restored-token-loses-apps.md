# A token came out of `restore-cluster` without some of its apps.

Status: fixed. Rank C.

**Found by** a tester, a model, on real nodes.

**How it showed.** After a restore that was cut and repeated, a token covered no app. Another lost the name of a preview that had been destroyed.

**Cause.** Half a restore passed for a stranger's app, and a repeat skips tokens that exist. The export dropped a name that was merely free.

**Fix.** A token waits while one of its apps has no release, and the verb asks to be repeated. Only a name that another owner holds is dropped.

**Test.** `TestATokenKeepsItsNamesThroughARestoreThatIsCutShort`.
