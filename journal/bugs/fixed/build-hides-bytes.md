# A build passed `--disk` with files that it had deleted, or with room reserved past their ends.

Status: fixed. Rank C.

**Found by** the developers, who are models, by reading. It was a part of [a tenant's slack](../open/tenant-passes-disk.md).

**Cause.** A build was measured by the sizes of the files in its folder. Only the guard of the whole disk saw the rest, so a build could take up to half of what was free.

**Fix.** Each second's measure adds the nameless files on that disk which the build's processes have open or mapped, and counts a file by its blocks if those are more.

| Weighed | Why not |
|---|---|
| A loop device with its own file system | Every node would need `mkfs`, and the cache, which now moves by a rename, would be copied twice in each build |
| A project quota | It needs a disk that was formatted and mounted for it |
| A tmpfs | The files would count as the build's memory |

**What remains.** A file that waits in a socket's queue, or that only a thread with descriptors of its own has, is seen just by the guard of the disk. A second's writing can pass the limit before the build is killed.

**Test.** `TestABuildsHiddenBytesCountAgainstItsLimit`.
