# Other apps read a damaged package file for up to ten minutes after one app's copy has been mended.

Status: open. Rank C.

Found by a tester, a model. A byte of a pooled file was changed, and a site's request had it mended. An app that then booted got a good copy. One that only woke read the bad one for all of the 75 s that were watched.

**Cause.** A mend only voids the other releases' last checks. They are checked at their next boot, or at the node's next sweep. Damage that nobody has found waits up to a day, as before.

**Not attempted.** A sweep at once would read every pooled release on the node. Better would be to check only those that have the damaged inode.
