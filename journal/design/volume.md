# The volume

Topic: Data and ownership. Replication below the program, in a copy-on-write file behind FUSE. Stands: yes.

## The problem

PostgreSQL must run unmodified, and a commit must be on two of three disks before it is acknowledged. The files must also match a
process image exactly: a restored server holds pages and offsets that it believes are on disk. Streaming replication gives neither
for free, because it needs running standbys, and a sleeping stack has no process. So replication happens below the program, in a
FUSE file system that feeds the stack's log.

A prototype (a loopback file system without replication, one noisy run) said that FUSE is affordable only with the kernel's
writeback cache. Read-only `pgbench` made 2,412 a second without it and 6,773 with it, against about 7,500 on plain files; the bulk
load took 12.5 s against 2.7 s.

Figures below are from `go test ./internal/store/volume -run - -bench .` on a quiet guest with 32 vCPUs, one run, unless they say otherwise.

## One copy-on-write file, not a backing file per inode

The first plan was to name backing files by inode and write them in place, which makes replay idempotent. It was dropped on paper,
before any code, because the other needs each fought it:

| Need | In place | Copy on write |
|---|---|---|
| Checksums | After a power loss, a block and its checksum may be of different ages, which looks like damage. | The pointer holds the checksum, and the checkpoint's blocks are never overwritten. |
| Snapshot while writes go on | Needs its own copy on write. | Holds back freeing. |
| Checkpoint | One `fsync` per changed file. | Three in all. |
| An empty PostgreSQL | 970 host files on each of three nodes. | Two. |

Changing one block of a 20 MB file adds four blocks to a checkpoint; a test pins that. The price is that a file which is rewritten
at random ends up scattered, and nothing defragments it.

A batch holds whole blocks without their trailing zeros, not byte ranges. Applying then never reads data, so a follower that wakes
from a cold cache reads only tree pages, and a damaged data block can never stop the log.

## The wake

`BenchmarkWake` mounts from a cold page cache, waits 5 ms, then opens and reads what a new backend does, and commits.

| Read ahead | First use |
|---|---|
| Nothing | 4.5 ms |
| The blocks that recent wakes read, all at once | 2.1 ms |
| Those, and the helper looks up names and small files before PostgreSQL runs | 0.95 ms |

The guess was that the disk would be nearly all of it. With the disk out of the way, a trace of a real wake still showed 24
requests in a row from one backend, at 0.1 to 0.3 ms each on a busy machine, though opens and closes already sent none. Hence the
third row. Its difficulty is that the mount cannot see a program use what was fetched for it, so a hint is trusted for some wakes
and then left out once, to see whether it is missed. It takes two wakes in a row to earn one, or the drawn rows would fill the list.

Opens that send no message have two consequences. A file is known to be in use only until the kernel forgets it, which turned out
to be exactly the rule that unlinked files need. And the mount does not know which files are dirty. `syncfs` does not wait on FUSE,
so before a sleep the helper opens every file that the kernel holds, by handle, and writes it back.

## What a wake and a sleep cost in CPU

`tidelab bench cycle` under `perf`, with 16 small stacks on 8 vCPUs, put the volumes at roughly 25 to 30 ms of each wake and sleep, over three nodes. That is about 3% of all samples, and no piece is large:

| Piece | ms | Change |
|---|---|---|
| Checkpoints on three replicas, mostly their three syncs | 5.1 | None: fewer syncs need a new format |
| FUSE's round trips, in the node | 5.5 | Fewer, by the next row |
| The helper's `fsync` of each file before a sleep | 2.1 | `sync_file_range` and `close` send no request for a clean file: 0.8 ms. `BenchmarkWake`'s sleep went from 9.4, 11.7 and 12.0 ms to 7.8, 9.5 and 7.0. |
| Two mounts, their folders and their removal | 4.1 | None |
| The helper's read-ahead of names | 1.5 | Skipping it while the processors are short was built and removed |

The guess was that read-ahead is waste in a burst, where latency hidden is CPU spent. But a new backend then makes the same requests itself: the volumes had 672, 611 and 545 samples with it, and 559, 932 and 499 without.

An unused `/data` costs about 2 ms, half of it in the wake, beside the rebuild and not after it. It cannot be mounted later, since nothing would hold the program's first `open`. Mounting it in the
pool of sandboxes would move 1 ms out of the burst and save none, and each waiting mount would keep a thread and its buffers. That was not built.

## The whole directory, or only the WAL

The other way keeps the data files on a plain disk and ships their changed pages to the volume after each checkpoint. Commit `17b2f72`
has it, in `BenchmarkPostgres` and `internal/store/volume/ship_test.go`. It runs `pgbench` at scale 13 with a log that commits at once.
These are the ranges of three alternating runs on 8 vCPUs.

| | Whole directory | WAL only |
|---|---|---|
| Load | 2.7 to 3.0 s | 2.1 to 2.4 s |
| Then a checkpoint, until it is all in the log | 0.17 to 0.19 s | 0.74 to 0.91 s |
| TPC-B, 1 client | 441 to 538/s | 478 to 511/s |
| TPC-B, 8 clients | 3,270 to 3,815/s | 3,095 to 4,182/s |
| Reads, 8 clients | 42,500 to 49,700/s | 44,300 to 55,100/s |
| A checkpoint after one changed row | 58 to 65 ms | 104 to 168 ms |
| Sent to the log | 716 to 747 MB | 637 to 772 MB |

Transactions cannot tell the two apart, since only the WAL is on a commit's path. The guess was that they would with the real log, where
data files queue ahead of commits. So the whole system was run with the data files on a `tmpfs` and never shipped, which is a best
case: 1,319 transactions a second against 1,329, with 8 clients. The load took 1.6 s against 2.4.

What the load gains it pays back at the checkpoint. A first version of this benchmark left the shipping out, and showed half the bytes
sent. And nothing tells the shipper which pages changed, so one changed row means reading its table's file, of up to 1 GB. Every sleep
would pay that, since the image must match the replicas' files. `/data` needs the general file system anyway. The whole directory stays.

## A commit

A commit is three requests: write, set times, fsync. A file whose last write was synced alone now has its next write sent to the log
at once, and `fdatasync` does not wait for times, so two of the round trips overlap with replication. With a log that commits at
once that shows no gain (215 and 211 µs, busy machine), and on the busy machine the gain with a real log was below the noise. A stored file
counts as such from the start, or a wake's first commit would miss it; that was not timed apart.

Under `pgbench` with 8 clients the volume's own code is about 2% of the owner's CPU; the rest of a commit is thread wake-ups and the
log's sync. What stays is structural. PostgreSQL holds its WAL write lock through `fdatasync`, so here through the whole replication,
and a commit that just misses one round waits for two. With a standby it waits outside that lock.

Growing the batch by `append` allocated 5.5 times the data written. Reserving it once took bulk writes from 694 to 1,144 MB/s
(busy machine).

### Where its time goes

TPC-B with 8 clients ran at half the rate of PostgreSQL with a synchronous standby. With a log that commits at once it runs at 3,300
to 3,800 a second, above that peer's 2,400, so FUSE is not the gap. The rest of this section is from three nodes on one guest of
8 vCPUs. `perf` recorded the system calls of every process, and these are the medians over 500 commits of one client, with WAL compression.

| From PostgreSQL's `fdatasync` until | µs |
|---|---|
| The owner has the write | 36 |
| It sends the record | 176 |
| A follower has read it | 290 |
| The follower begins to sync | 447 |
| It acknowledges | 974 |
| The owner has applied the record, and answers | 1,230 |
| `fdatasync` returns | 1,278 |

Three syncs on one disk take two fifths. The rest is a dozen hand-overs between threads, each of which wakes an idle vCPU with cold
caches. No step is large, and all of them stretch by up to a factor of two when the host is busy.

Variants ran side by side and were loaded in turn, five times. Three copies of one build gave medians of 1,211, 1,304 and 1,400, so
a difference below 15% shows nothing.

| Change | TPC-B, 8 clients | Kept |
|---|---|---|
| The log's echo of each frame, which [durability needs](log-storage.md) | 959 to 835 | Yes |
| A follower writes the new record before it applies the last | 835 to 924 | Yes: the trace had shown it waiting 0.1 ms |
| `wal_compression=lz4` | 924 to 1,168 | Yes |
| [Timer slack](proxy.md#what-is-left-for-an-empty-request) of 1 ms | 1,168 to 1,360; in a later trial 1,365 to 1,281 | Yes, for other reasons |
| `commit_delay=300` | 1,290 to 1,293 | No |
| Nice −15 for the nodes (two runs) | 1,103 and 1,172 to 1,199 and 1,105 | No |
| Leaving out a WAL block that has not changed, and writing applied blocks lazily | No change in the traced steps | No |

Compression is the one that avoids a cost. After each checkpoint PostgreSQL logs whole pages, so a commit was 16 to 40 KiB, and above
28 KiB the log syncs twice. The median is now one page of 8 KiB. `pgbench`'s rows are mostly blanks, so real data will gain less, and
the benchmark's plain PostgreSQL has the same setting. `full_page_writes=off` would save more, but the kernel may write back half of a
page in one batch and half in the next.

In `tidelab bench awake`, over 15 pairs of runs, the ratio to the plain server went from 0.58 to 0.68 with 8 clients. With one client (0.79
to 0.83) and for the load (0.79 to 0.71) the ranges mostly overlap.

One design would close the gap: answer `fdatasync` at once, and hold the stack's output at the gate until the log has caught up.
`synchronous_commit=off` shows its ceiling, 5,200 to 6,200 a second. It was not built. The app would be told of commits that can still
be lost, its logs are not gated, and every read would wait for other requests' disks.

In a bulk load the backend is busy 84% of the time, half of it copying into new pages of the page cache, while three replicas on the
same machine do the same. That was left alone.

## A full volume

With the writeback cache, a write past the quota returned success and its page was refused later. The first design passed that error to the next `fsync`, as NFS
does. That is not enough: the page reads back as zeros once it is evicted, and a second `fsync` succeeds. PostgreSQL lost acknowledged rows, a query that spilled
counted 237,485 of 3,000,000, and SQLite was damaged. The rule now is that a write is refused before it returns or never. A dirty page that cannot be kept ends the stack.

`BenchmarkPostgres` on a busy guest with 32 vCPUs, in alternating runs:

| | Load | TPC-B, 1 client | 8 clients | Reads, 8 clients |
|---|---|---|---|---|
| Cache, as released (six runs) | 1.7 to 4.9 s | 358 to 836/s | 2,327 to 4,078/s | 36,800 to 63,800/s |
| No cache (two) | 11.3 to 14.1 s | 518 to 776/s | 4,117 to 4,160/s | 11,300 to 12,500/s |
| Cache until 32 MiB are left (three) | 2.0 to 2.7 s | 481 to 839/s | 2,866 to 4,818/s | 50,700 to 62,900/s |

On three real nodes with 8 quiet vCPUs, the medians of five alternating runs of `c14f7b6` and of this were: load 2.5 and 2.1 s; TPC-B 252 and 268 a second with one
client, 1,977 and 1,866 with eight (1,145 to 2,071, and 1,218 to 2,098); reads 39,200 and 39,800.

Without the cache even reads are slow, since they write hint bits. So the database needs the cache, and a way out of it while files are open. The cache is negotiated once for a mount, `FOPEN_DIRECT_IO`
only reaches later opens, and an error from `getattr` would fail reads and seeks too. What works: with `HANDLE_KILLPRIV_V2` the kernel writes through to a set-user-ID
file. The mount shows that bit near the limit, and caps its dirty pages at the same 32 MiB. The default cap is a five-hundredth of the machine's memory.

An app would see that bit, and copy it. Hiding it from `stat` alone is a race. So `/data` has no writeback cache at all. Bulk writes are as fast (566 to 998 MB/s before,
592 to 809 now), but a 100-byte append takes 36 to 84 µs. Each would also have logged its whole block, so partly written blocks now change in place until their batch closes: 101.5 bytes logged an append.

The twin test, with a `tmpfs` that has no quota and skips what the volume refused, found what reading the 6.12 source had not. On 7.3 a failed write leaves its bytes in the page cache, marked
valid, and a read of the hole returned them. The mount now drops those pages before it answers. The first try deadlocked, because the kernel keeps a partly written page locked
until the answer, unless it was valid before. The mount cannot tell which, so for that one page it waits 50 ms at most.

Holes had counted so that PostgreSQL's zero-filled pages were paid for. Now a written block of zeros is a pointer with no slot but a checksum, which counts, and batches are unchanged.
Counting the blocks of an old file would mean reading its whole tree in a wake, so old files stay charged by length.

PostgreSQL panics if it cannot write its WAL or finish a recovery, so one limit for all files is what kept a full database from starting. Files are told apart by name. A fixed reserve for
recovery was dropped on paper: replaying a table that was filled and dropped needs its whole size. A boot therefore has no limit, and the server ends when it loses a process, so that every recovery is a boot.

## A full disk

A floor of free space that stops everyone punishes the neighbours for one tenant. The rule is the one that switches use for shared buffers: a volume may not hold more than is left free. On 900 MB
disks the filler stopped at 355 MB, with 352 MB free. Followers report their space every 3 s, in which a tenant can write a gigabyte, so the mount subtracts what it has written since the figure last changed.
The first version also obeyed a disk that something else had filled to the last byte. The stack was then refused for ever, where before it had moved away at its first failed write.

## Syncs that FUSE does not pass on

`sync`, `syncfs` and `sync_file_range` returned at once. The kernel sends `FUSE_SYNCFS` only for virtiofs and block mounts, and go-fuse has no handler for it. Failing them is no answer, since `sync` has no result.
A seccomp filter holds them until the volume is flushed. A process can have one listener, so in a restored tree the pager's serves them too.

## Traps

- A process killed while it waits on its own mount stays in state D, and keeps `/dev/fuse` open, so nothing ever aborts the
  connection. Its pipes stay open and its pidfd silent too. What does fire is the parent-death signal, which goes by thread. The
  helper uses that.
- Go's `os.Open` adds the file to epoll without giving up its processor, and on FUSE that sends a request. If a collection starts just
  then, the node waits for itself. Code in the node opens volume files with `unix.Open`.
- go-fuse opens `/dev/fuse` without `O_CLOEXEC` when it mounts, so the volume mounts by itself.
- A process that unmaps dirty pages of its own mount waits for the server while it holds its address space's lock, and the server's next page fault waits for that.
  The tests map files in a child.

## Points, damage and unmounting

A [point](../../docs/history.md) is a root with a bitmap of the blocks that it reaches. Copies carry every point, and share their blocks likewise.
To bound PostgreSQL's own recovery, the node asks it for a `CHECKPOINT` once it has changed 128 MiB of blocks, or 8 MiB and then pauses.

| Damage, by a wrong checksum or a read error | What happens |
|---|---|
| A block of a file | The read fetches it from another replica, checks it and mends the local copy. If the disk fails that write, the replica is rebuilt. |
| The same, and no replica has that version | The stack moves, and the replica is rebuilt from the others. |
| A listing, a tree, the inode table or `checkpoint` | The replica is rebuilt from the others. |

Each node that has mounted a volume keeps one `tidewell-volume-helper`. It syncs dirty files before a sleep and reads ahead at a
wake. When the node is killed, it aborts and removes the node's mounts, so nothing is left in state D.

## The room of a full volume, and shared blocks

| What | Beyond the limit |
|---|---|
| `write`, `fallocate`, a new name | `ENOSPC` or a short write, at once. What a call accepted is kept, and what it refused cannot be read once it has returned. |
| A store into a hole of a shared mapping | Nothing can refuse it, so it is kept up to 64 MiB past the limit. Then the stack stops as in a crash, where a local disk would send `SIGBUS`. |
| PostgreSQL's tables, indexes, temporary files and queue of notifications | The statement fails with "No space left on device". Up to 32 MiB more are kept for new and small files, and for vacuuming. |
| Its WAL, catalogs and recovery | They go on, the catalogs for 256 MiB and the records of transactions for 1 GiB. So a full database starts, and can be read, backed up, deleted from, vacuumed and truncated. `CHECKPOINT` gives back the WAL's room. As on a full local disk, a GIN index may need room to be vacuumed: drop it first. |

A volume of over 64 MiB is also full once a disk that the stack needs has less free than the volume holds, or than 8 GiB if that is less. So the largest
tenants stop first, and the others keep room for their logs, images and deletes. [One short disk](../../docs/cluster.md#short-disks) is not needed while the other two are up and have room.
On the home's disk a volume leaves at least 128 MiB, or what it holds if that is less.

Overwriting a block that a point or a fork also has takes disk too. It is refused once less is free than the volume holds, counted as at least 64 MiB and at most 256 MiB.
That can fail a statement that only deletes rows.

A backup or a copy keeps the old content of what is rewritten meanwhile. If that is about to fill the disk, the backup or copy fails.

Each `write` to `/data` goes to the node before it returns, so buffer small ones. PostgreSQL's stay in the kernel's cache until its volume is within 32 MiB of a limit;
from there on, bulk loads are about five times slower.

### Shared blocks

A replica reads some blocks from other files on its node, which it holds by hard links (`borrowed.*`). So copy a node's folder with `cp -a` or `rsync -HS`, or it grows.

| Borrower | From | Limits |
|---|---|---|
| A database | `stock`, the node's one copy of an empty database's blocks | Not a node's first database, nor one from an earlier release until its replica is copied |
| A [fork](../../docs/history.md#forking) | Its parent's `blocks.N` | A replica that moves, or that misses the fork, gets all its own blocks. A destroyed parent's other blocks stay on the disk until one fork is left, and that one is next used |

Shared blocks count against `--disk` like any other.
