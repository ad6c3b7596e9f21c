# With `--overlap`, a deploy replaces a persisted file that the running version holds open, whose writes are then lost.

Status: fixed. Rank A.

**Found by** a tester, a model, on three real nodes. An app held open a file from its release that it had not yet changed, and the next release had another version of it.
A write that the old version synced and confirmed during the `release:` line was gone afterwards. If that line failed, so were all its later writes. Without `--overlap` nothing was lost.

**Cause.** The merge took an unchanged file for one that nobody uses, and renamed the new one over it. The old version wrote on, to a file with no name.

**Fix.** A file that is open for writing counts as changed, and stays the app's. Linux tells by refusing a read lease. Each file is also looked at again just before it is replaced.
Setting all files aside in an overlap would be simpler, but such an app would never get a newer file.

**Later.** A file that was opened between that look and the rename was still replaced. So the lease has gone, and [files change only while no program has the volume](persisted-file-replaced-as-it-opens.md).

**Test.** `TestWritableFolders/held`, in which a real app holds its file open through deploys with `--overlap`. The lease's own test went with the lease.
