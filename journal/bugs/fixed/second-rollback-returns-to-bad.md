# A second rollback brought the bad release back.

Status: fixed. Rank B.

**Found by** a tester, a model, in [the fix that has changes wait](late-change-undoes-later-one.md). No release had it.

**How it showed.** Two `rollback`s a second apart both succeeded, and the app ran what they were to leave.

**Cause.** The second waited for the first, and "the one before" was then counted from the first's release.

**Fix.** A rollback that names no release is refused if another change runs, or if the app has got a release since it began. Counting from the release that it saw was weighed: but one that is typed during a deploy may mean either. One that names its release waits.

**What remains.** If its first call is held up as well, it counts from a release that was already being tried as it began.

**Test.** `TestARollbackGoesBackOnlyFromTheReleaseThatItSaw`.
