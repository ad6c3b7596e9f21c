# The image format

Topic: Memory. Raw, checksummed layers; content apart from placement. Stands: yes, but for S2, the rewritten hot file and raw layers, which [are packed now](whole-restores.md).

**Problem.** Every block needs a checksum, a sleep may write about 20 MB, the index of a 2 GB heap must open in under a millisecond, and compaction must not change what the seal pins.

- **Checksums lie with their blocks.** A table of them is 4 MB for a 2 GB heap: read at each wake or an extra read on each fault, and rewritten at each sleep. A block is therefore 4,104 bytes, read
  as nine or ten sectors. The checksum is mixed with the block's id, so a stale or misplaced block fails too. The table was ruled out by that arithmetic, not built.
- **The index is used where it lies.** `go test ./internal/engine/image -bench Open`, 2 GB with 2,000 changed pages, read from the disk, on an 8-core VM: 0.66 ms, with opening its 17 layers.
  The prototype's gob took 8 ms at 4 GB.
- **Content and placement are separate.** The first idea was one digest over the whole manifest. Then compaction could happen only inside a save, and a standby would have to mirror the home's layers.
  With ids for blocks and a digest of the content alone, each copy compacts when it likes, and a transfer is "which ids do you lack".
- **Blocks are gathered by where they lie.** At first a bulk load read extent by extent. Redmine changes a third of its pages on each wake and had 28,000 extents after five, so that was thousands of small reads.
  A read now sorts its blocks by layer and takes up to 16 unwanted ones along.

## Compressed against raw

This was decided with S2. The working set now has [its own codec](page-codec.md), and is [no longer rewritten](sleep.md).

Ratios on the reference stack's real files, one core of an 8-core VM:

| File | S2 by page | S2 by 512 KB | zstd fastest by 512 KB |
|---|---|---|---|
| Node's working set | 4.2 | 4.6 | 6.3 |
| PostgreSQL's working set | 3.0 | 3.2 | 4.1 |
| Redis's working set | 5.4 | 5.6 | 8.2 |
| Node's heap (its records are random) | 1.05 | 1.08 | 1.07 |
| PostgreSQL's buffers | 1.3 | 1.4 | 1.4 |
| Speed on Node's working set, pack / unpack, MB/s | 1,180 / 1,530 | 1,190 / 2,110 | 325 / 1,580 |

The working set is compressed with S2; commit 040a580 has it raw. zstd packs too slowly for a sleep. We expected compression to lose on a fast disk. `tidelab bench kept`, 1 GB stacks, 32 wakes, disk about 3 GB/s:

| Working set | Read a wake | Wait for pages after the rebuild, p50 | First answer, p50 |
|---|---|---|---|
| Raw, two runs | 23 and 19 MB | 6.8 and 7.2 ms | 50 and 48 ms |
| S2 | 8.6 MB | 3.9 ms | 39 ms |

A second S2 run gave 107 ms while the host was loaded, as did every variant in those minutes, so read the table as "no slower". Unpacking takes about 8 ms of CPU a wake.

The two were later run alternately on the same stacks, with the raw pieces stored as S2 literals: bursts of 16 Node stacks with heaps of 64 to 256 MB on one 8-core VM, 48 wakes a run.

| Disk | S2: p50 of each run, ms | Raw | MB read a wake: S2, raw |
|---|---|---|---|
| Not capped | 236, 283, 324 | 307, 293, 394 | 12–30, 32–40 |
| 250 MB/s and 3,000 IOPS | 1,119, 913, 1,018 | 1,622, 1,518, 1,723 | 18–20, 32–34 |

On the fast disk the ranges overlap. On the slow one compression takes a third off.

## Packed layers against raw

Commit `b9e02f2` packs every block of a layer with the page codec, and keeps each block's size in the manifest; `1e221e8` takes it out. Each build made its own four stacks
(`node`, `python-objects`, `go-objects` and `java-text`, 256 MB heaps), and they ran alternately on one 8-core VM whose disk reads 2 GB/s. The third run with packed layers did not start: a port was taken.

| Each run | Raw | Packed |
|---|---|---|
| `unseen`, 24 wakes: p50, ms | 175, 198, 239 | 318, 198 |
| … MB read a wake | 105, 89, 115 | 87, 66 |
| … CPU a wake, ms | 414, 465, 520 | 573, 490 |
| `sweep`, 8 sweeps: wait beyond awake, over the streaming time | 3.6, 3.9, 7.2 | 3.8, 3.5 |
| … MB read | 308, 318, 277 | 161, 204 |
| `slow-disk`, 20 wakes at 250 MB/s and 3,000 IOPS: p50, ms | 340, 203, 429 | 164, 155 |
| … slowest | 2,088, 739, 1,137 | 1,431, 964 |
| … MB read a wake | 88, 70, 62 | 52, 47 |
| Images on all nodes, GB | 7.6 | 5.8 |

Packed layers read a quarter to a half less. On the fast disk that gains nothing. On the slow one the median is better and the tail is not clearly so.
They cost 2 µs for each page stored, on the home and again on the standby, which is a second for each GB of a first sleep or a full collection. The manifest grows by 512 KB for each GB,
which every wake reads and every sleep writes, and a damaged block can no longer be mended where it lies. Processors are what a small machine lacks, so layers stay raw.
For a fleet of slow disks, packed layers are the next thing to try.

## Neighbours

A fault reads the blocks around its own, on the guess that they are its neighbours in memory. Each save takes the pages that it stores away from their neighbours, and
compaction wrote blocks in the order of their ids, so they never came back. Compaction now writes in the order of memory, and where most of a 256 KB window moves, the rest of it rejoins.
V8's chunk heads stay together, as the save laid them.

The share of a window's pages that one read brings, in a heap of which each save changes a random 3% (`TestNeighboursStayTogetherThroughManySaves`):

| After saves | 5 | 10 | 20 | 35 | 50 |
|---|---|---|---|---|---|
| In the order of ids | 0.86 | 0.74 | 0.54 | 0.34 | 0.22 |
| In the order of memory | 0.86 | 0.88 | 0.93 | 0.84 | 0.92 |

The reference apps lose about 0.1% of their heap in this way at each sleep, so there it takes hundreds of sleeps to matter. Ids are not renumbered, as the seal covers them:
a heap that has changed all over keeps one extent for each page, 6 MB of manifest for each GB.

## Opening a manifest

It costs what its bytes cost: 0.2 to 0.5 MB for the reference stack's parts, and 3.1 MB for Redmine, two thirds of that its working set's list. A wake, a sleep and its copy open or read each
about seven times, which was 3 ms of CPU for a whole reference stack. Listing the working set allocated as much again as the file, and now allocates once. A flag that lets compaction skip
its look at the blocks would save about 1.5 ms more; it was not worth a change of format.

## The files in detail

Each part has a folder, `images/STACK/PART/` in the node's directory. Images hold an app's secrets, so folders have
mode 0700 and files 0600. They are not encrypted. All reads and writes bypass the page cache.

| File | Holds |
|---|---|
| `NAME.image` | The manifest: process state, which block holds each page, the working set, and where the blocks lie |
| `FILE.hot` | The working set's blocks, in the order in which a wake wants them. There are two: a base that later images share, and a delta |
| `LAYER.layer` | Up to 32,768 blocks, in the order of memory. A block is a packed page and its checksum. Later images share the layer |

The seal in the stack's log holds a digest of the manifest's content, so an older or foreign image never matches.
The digest leaves out where blocks lie: compaction and standby copies keep the same seal. Pages of zeros are not
stored, and a page that forked processes have in common is stored once in the layers. The byte layout is in the package comment.

**The working set's files.** A sleep writes a delta with what the base lacks. It writes a new base once the old one has wasted as much as that costs.
A page of the working set that changes goes into the delta alone, and reaches a layer only when it leaves the set. Pages are packed word by word,
which shrinks objects about as well as S2 and unpacks several times as fast. Text is packed, with S2, only on a slow disk.

**Clean-up.** After a seal, older images are deleted. Compaction then rewrites the sparsest layers until about a tenth of the blocks are dead, and merges small ones.
It writes in the order of memory, so pages that saves have scattered rejoin their neighbours. It gives up if the stack wakes; if that keeps happening, a save does the work itself.

**Standby copies.** The receiver gets the manifest and asks for the blocks that it lacks. They travel packed, except to a node of an earlier release.
It keeps its own base and compacts on its own. The app's image is sent last, so a copy that is cut short never wakes the app beside a database that boots.
When a stack's replicas change, those that have its images see to it that two still do. A copy that fails is made up for within 10 minutes.

## Copies to the standby, and damage

The seal in the stack's log holds a digest of the manifest's content, so an older or foreign image never matches. After a seal, older images are deleted.

A standby fetches only the blocks that it lacks. The app's image is sent last, so a copy that is cut short never wakes the app beside a database that boots. A copy that nobody waits for leaves as much of the disk free as it takes. One that fails is made up for within 10 minutes.

| What is wrong | Found | Result |
|---|---|---|
| A file is missing, truncated or from another image, or the manifest is damaged | When the image is opened | Cold start |
| A block in a hot file | When it is read | It comes from a layer or the standby copy, and the next sleep writes a new base |
| A block in a layer | When it is read | It is fetched from the standby copy and mended |
| A block of which no good copy comes within 3 s | When the part needs that page, which for the working set is at the wake | The part is killed before it sees the page, and boots. A request that it was serving fails |

Blocks are checked as they are read. A whole load that cannot get one starts over with paging, so damage to a page that is never touched costs no boot.
