# The image format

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

Layers stay raw. A fault waits for one request whatever its size, and compressed blocks would need a table of offsets. Heaps less random than the reference app's would take less disk; that was not measured.
