# Other apps read a damaged package file for up to ten minutes after one app's copy has been mended.

Status: fixed. Rank C.

Found by a tester, a model. A byte of a pooled file was changed, and a site's request had it mended. An app that then booted got a good copy. One that only woke read the bad one for all of the 75 s that were watched.

**Cause.** A mend only voids the other releases' last checks. They are checked at their next boot, or at the node's next sweep. Damage that nobody has found waits up to a day, as before.

**Fix.** The pool names each file by its content. So whoever has that content, after a mend or in a new release, writes it over the damaged file itself, and every app that shares the file reads right at once.
Only the pool's name proves what all of them are to have: writing over whatever inode a release had could give its file to a tenant whose own equals the damage.

**What remains.** A program that is running cannot be written, and waits for the sweep as before. So does a file whose entry the pool has lost. What an app has already read stays in its memory.

**Test.** `TestDamageInThePoolEndsForAllAppsOnceItIsFound`.
