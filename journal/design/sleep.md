# What a sleep costs

Topic: Memory. The working set is a base and a delta; unchanged pages are not stored again. Stands: yes.

**Problem.** At `c14f7b6` a sleep with its standby copy took more processor time than its wake, and a storm's sleeps compete with its wakes. In a profile of `tidelab bench cycle`,
157 of the nodes' 323 ms for each cycle were in the image package. Every sleep unpacked the old hot file, read the working set from the processes and packed all of it with S2. The standby then did the same.
The pages that had changed, nearly all of them in the working set, were also written raw to a layer, where the next sleep made them dead.

## What each change gained

One 8-core VM with three nodes: `cycle --runtimes python,go,python-objects --stacks 1 --heap-mb 128 --lighter 4 --burst 6 --wakes 60 --train 4 --idle 300ms --rest 300ms`, under `perf`.
One build had a switch for each step, and the rows ran in turn, twice. Figures are for one stack's cycle, on all nodes. The first row is an older build, so its last column has other changes in it too.

| Each row adds | CPU in the image package, ms | Written, MB | Read, MB | All CPU, ms |
|---|---|---|---|---|
| S2, all rewritten | 197, 228 | 30.5, 30.5 | 40, 38 | 563, 609 |
| [The page codec](page-codec.md); unchanged pages are copied without repacking | 98, 121 | 37.9, 35.0 | 48, 49 | 407, 512 |
| A base and a delta | 89, 92 | 25.7, 24.8 | 39, 36 | 391, 439 |
| Packed pages go to the standby as they are | 105, 97 | 25.2, 24.5 | 40, 39 | 488, 454 |
| A changed page of the working set is in no layer; pieces stay packed until they go in | 73, 73 | 14.4, 14.5 | 32, 34 | 429, 423 |
| A page that is as before is not stored | 61, 52 | 11.7, 9.6 | 30, 28 | 412, 401 |

- **The codec** halves the CPU, and costs a fifth more bytes. That row also stops repacking what is unchanged, so it is not the codec alone.
- **Sending pages as they are lost by itself**, since the standby's layers still needed them raw and they travelled twice. It pays only with the next step, which was not in the plan.
- **Keeping pieces packed** until their process is there cut the most that a node had in buffers from 29–42 MB to 22–27.
- The last column varies by a fifth from run to run, so it shows only the first step.

## A base and a delta

The plan was for the standby to mirror the home's files. But it misses images, and takes turns at being the home. So records are named by their block's id, as in the layers. The standby asks for the
ids that its hot files lack, and runs the same code as a save. A wake's pieces are as before, each now two reads at most in the usual case. The pager knows nothing of the split, and may order the set as it likes.

A base that is kept wastes something at each sleep: its dead records, which wakes read along, and the unchanged pages that each delta must repeat. The manifest adds that up, and
a new base is written when the sum equals its size. With the reference apps that is every third or fourth sleep, even after 50: each request touches some records once, and those pass through the set.

A changed page of the working set now has one copy on each node, where it had two. Damage to it is made good from the standby, as for a layer. Without a standby the part boots, where before it would have woken.

## Pages that are written to and end as they were

We had taken a dirty page for a changed one. Comparing each with its old block showed otherwise:

| Dirty pages of the working set in one sleep | All | As before |
|---|---|---|
| `python-objects` | 1,550 | 1,190 |
| Redmine | 3,500 | 2,100 |
| Gitea | 1,250 | 360 |
| The reference app in Go | 170 | 60 |
| PostgreSQL under Gitea | 520 | 270 |

Counts of references go up and down again, and some pages go in unprotected without being written to. An image now keeps a hash of each page that it gives out, which costs a wake 0.13 µs a page.
The block's checksum would have been free, but whoever fills a page can choose its xxh3, and a collision would undo a write. The hash is keyed anew in each process. Shared memory, which was compared by xxh3, uses it too.
The working set still learns that such a page was written to.

## The roofline of a sleep

All processors of the 8-core VM under `perf record -a`, for 48 cycles of `cycle --stacks 1 --heap-mb 512 --burst 8 --train 3 --idle 2s --rest 1s`. These are young stacks, whose working sets still grow and whose
Node heaps are collected. There was one run of each build. The floors are estimated, for 2,000 dirty pages of which half have changed.

| CPU for one stack, ms | `c14f7b6` | `fe90bbc` | Floor | What the floor is, and what is left above it |
|---|---|---|---|---|
| Writing the images | 183 | 60 | 12 | Reading, hashing and packing the pages, and syncing nine files on each node. Left: new bases, learning the working set, and collections that change a whole heap |
| The copy and compaction | 56 | 38 | 8 | Three handshakes, and 3 MB through TLS, checked. Left: the same collections, and listing the blocks anew for each step |
| Removing old images | 2 | 2 | 2 | |
| Reading `smaps` | 21 | 21 | 5 | The list of mappings, without a walk through their pages |
| Freezing, threads and descriptors | 22 | 25 | 10 | |
| The processes' exit | 29 | 32 | 10 | 0.5 µs a page, and more when many exit at once |
| **These together** | **313** | **178** | **47** | |
| The benchmark's own figure for the sleep | 394 | 234 | | It adds the log, the volumes, Go's runtime and the kernel's threads |
| … and for the whole cycle | 612 | 497 | | |
| Written on all nodes, MB | 39.5 | 17.1 | 6 | |

The sleep fell to 0.6 here, and the whole cycle only to 0.8. The image files are now about two fifths of a sleep.

## What a save stores

Pages are copied in write-protected, and the kernel notes the first write to each. A save reads those pages and the new ones, and stores
the ones that differ from what the wake gave them, by a keyed hash. A page that most wakes write to goes in unprotected, and is compared each time.
So is shared anonymous memory, such as PostgreSQL's buffers. A save does not touch pages that never came in. It resets nothing, so it can be cancelled or repeated.
