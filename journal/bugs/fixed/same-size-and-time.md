# A mapped file that is replaced during a sleep by one of equal size and modification time is taken for the old one.

Status: fixed. Rank B5.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 11.

**How it showed.** The woken app read the new file's bytes through its old mapping.

**Cause.** An image had each file's digest, but looked at it only if the time differed. Files over 512 MB had none.

**Fix.** The digest decides, whatever the size. A replaced file of the system comes from its kept copy, and otherwise the part boots. A thaw does not wait for a digest.
Read-only files that are held open had the same mistake, and now have a digest too, which earlier releases skip. One of over 256 MB at first had none. Now it has one if it is the machine's, and a thaw does not wait for that either. A release's files are never replaced, so its large ones are not read.
In images of earlier releases an open file, and a mapped one of over 512 MB, still go by size and time, since nothing else is known of them.

**Cost.** After a node starts, the first save or wake that needs a file reads all of it, however large. Digests are remembered by inode and change time, now for 65,536 files. With a sparse file of 1,900 MiB a tester measured 0.5 to 0.8 s for that wake, against 0.05 s before.

**Tests.** `TestAMappedFileIsKnownByItsContentAndNotItsTime` and `TestAnOpenSystemFileIsKnownByItsContent`. The find was `known11_same_size_and_time`.
