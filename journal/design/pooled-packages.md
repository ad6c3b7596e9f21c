# Apps' equal packages are stored once on a node

Topic: Data and ownership. After a deploy, the files of packages and their frames in the archive become hard links into a pool. Nothing can name an entry of it. Stands: yes.

**Problem.** [Releases share](shared-release-files.md) only with their own app's. A bare Next.js app has 330 MB of packages in 8,900 files, and each replica had them unpacked and again in an archive. The builder kept a fourth copy for a week.

| Option | Verdict |
|---|---|
| `node_modules` as a bundle of its own, with no times, which releases borrow from | No new format, and it spares the network too. But one changed package shares nothing, and all times would be one. Not built |
| Link while unpacking | A deploy would be quicker if another tenant had its files, and old releases would never shrink. Not built |
| Drop the archive, and pack it again when asked | Its digest would hang on the compressor's version, and a node could no longer mend a file by itself. Not built |
| **Store as before, then link what is equal** | Chosen. Digests, peers and the bucket see the same bytes |

**The archive** takes about 100 MB more, and differs between apps in every tar header's time. So a node ends a zstd frame before and after each package file of 16 KiB or more. Every release reads frames in a row as one stream.
Pooling keeps frames of 4 KiB or more as files, named by their offsets, and the others in one. Earlier releases cannot read that folder, so it waits until the stack is at level 7.

## Tenants

| Could one | Why not |
|---|---|
| Change another's file? | Releases are read-only, and a build works on copies |
| Fetch one by its digest? | No archive or call names an entry. A file gives way only to one that has been compared with it, byte for byte |
| See that another has it? | [Masks](shared-release-files.md#masks) show inode, links and times. The shared file is dated 2000, so a reader that forgets the mask shows no tenant's time. A release's size is recorded before it is pooled. `FIEMAP`, which passes through an overlay, is refused |
| Guess it? | **Yes, by timing a read, since the page cache is shared, or by watching the disk's free room.** Neither was tried, but `smaps` [shows it outright](../runs/breaking-pool-and-head-start.md) for a file that both have mapped. So only folders of packages are pooled, where the answer is that someone uses a library, and never an app's own code or settings |

Masks used to take their times from the files. They now take them from the archive, and so do loans, a build's copies and writable folders. One trap: "borrowed" was told by the inode, so a file that changed and changed back would have got its old time again. The masks' times must now match too.

Only releases with masks are pooled. So an uploaded folder with 16 MiB of packages is packed anew at its first deploy, as it was from its second. Images are left out, as before.

## Damage

One bad block is now bad for every app that has the file. The first check that finds it voids the others' last checks, so the next sweep mends them all. Each gets a good copy from its archive or a peer, and is pooled again.
A new release never takes a damaged entry, as the comparison fails: its own file becomes the entry. On a lone node, damage to a frame costs all those apps their archives, though not their files.

## Measured

`tidelab bench idle-next` builds Next.js 15 apps on three nodes, and counts folders and inodes too. One run each, of 2 apps and of 6, in MB on all nodes:

| | `53947997` | Now |
|---|---|---|
| The first app | 1,998 | 1,714 |
| Each further one | 1,895 | 302 |
| … its releases: the pool's gain | 1,232 | 50 |
| … the builder's cache, which no longer has the whole build | 501 | 168 |
| … its images | 62 | 62 |
| Each of 50, by that slope | 1,897 | 331 |

The bound of 400 holds. The goal of 200 does only once the builder's cache has gone, after a week. Most of that cache is npm's downloads, which a build may write to, so they cannot be links.
The archive's part of the gain, and what the frames cost in time and in packing, were not measured.
