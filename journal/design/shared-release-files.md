# Releases borrow their equal files

Topic: Data and ownership. A release's archive holds what has changed, and names the rest in an earlier release or a runtime, to which they become hard links.

**Problem.** One Next.js release took 793 MB on each of three nodes, which keep ten. Each redeploy also packed, sent, unpacked and synced all of it.

| Option | Why not |
|---|---|
| A pool of files by content, linked at unpacking | Each release keeps its whole archive, about a quarter of its size, and the time to make and send it. Not built |
| A manifest and a pool, with no archives | A second store, with its own transfer, repair and collection, beside the one that old releases need. Sharing between tenants tells one what another has. Not built, though [packages now have a pool](pooled-packages.md) |
| Layers, mounted as an overlay | Changes what a wake mounts and what an image names. Not built |
| **An archive that borrows** | Chosen. Outside `stack/bundle`, a release is still one digest and one folder |

A borrowed file is a tar hard link to `/DIGEST/PATH`, which earlier releases refuse instead of unpacking it empty. Only a node may write such an archive: an upload that could would read any tenant's files by their digest.
Fetching, mending and collecting follow the lenders that the archive's first entry names.

**Which lender.** Always the last release would make a chain that never ends. So small releases are siblings under one parent, a release whose own archive is over a tenth of its ancestors' becomes the next parent, and after eight ancestors one is stored whole.

**Times.** A new clone or install dates every file anew, so files are compared by content, and a borrowed one keeps its earlier time. Two traps: Python's and Bootsnap's compiled files name their source's time, so `.py` and `.rb` must match in that too.
And a file that changes and changes back would get the parent's old time, so that `If-Modified-Since` keeps the version between. It is borrowed only if the current release has that very file.

## Masks

Bare links were [a wrong answer](../bugs/fixed/shared-files-look-changed.md): each one that is made or removed changes the `ctime` that a running app sees, and a lock holds under every name.
So a release that may share has a second folder, with a file of the same size and no blocks for each. An overlay with `metacopy` takes the inode and times from there, and the content from the link.
A lender needs its masks before an app first sees it. So an upload lends nothing, and a large one is shared only from its third release on.

| Considered, by reading | Why not |
|---|---|
| Reflinks, or else copies | ext4 has none, so nothing would be shared there |
| Masks that redirect to the lender's file, with no links | Any release could lend. But the path does not fit in an inode of 256 bytes, so each mask takes a block, and sites, mending and comparing could no longer read the folder |
| Two copies, linked in turn | A failed deploy, a rollback or a collection still touches the one in use |

With 12,800 files in 1,600 folders, on one node under a load of about 100, a redeploy took 5.3 and 5.4 s with masks and 3.4 and 3.7 s without, and added 13.0 MB in place of 6.5.
On three nodes it took 5.1 to 6.4 s against 3.2 to 4.0 (four runs each), so a Next.js app probably misses the aim of 5 s now. The builder and then the replicas each make their masks after unpacking; doing both at once is untried.
About half is making them and half syncing. Making them a folder at a time, eight at once, could not be told from noise. Such a release is always an overlay, so [its device number](lasting-device-numbers.md) can change as any overlay's.

## Measured

These are from before the masks.

nextjs/deploy-render with Node 24, 12,365 files in 1,648 folders, on three nodes of one machine with a load average of 750 to 1,270.

| | Whole | Borrowing |
|---|---|---|
| Storing the tree on one node | 15.6 s | 2.2, 2.5 and 2.6 s |
| Disk on each node | 882 MB with its runtime | 7.3 MB more for each release, nearly all of it folders |

A redeploy after one changed line took 4.6, 7.5 and 68 s more than `next build` and a restart. In the last, the machine's disk stalled for a minute, for other apps too. Once the load had fallen to about 120, it took 3.3, 3.4 and 3.8 s more. A small Express app took 2.5 and 4.1 s under the high load.
Half of the processor time compares files, and a quarter makes links.

**Costs.** A damaged file is damaged in every release that has it, until each is checked.
Images are not shared yet, since packing a tree would turn their own hard links into copies.

## What a redeploy costs

A release stores only the files that differ from the one before. The others, and its runtime, are shared, and keep their earlier times. So it is for an uploaded folder of 16 MiB or more from its third release on, but not for an image.
With 12,800 files, a redeploy that changes one takes 13 MB more on each node, and 5.1 to 6.4 s with its boot (four runs, three nodes on one busy machine).
