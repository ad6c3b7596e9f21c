# Bounding PostgreSQL's recovery

**Problem.** A takeover of a 300 MB database took 16.7 s, three minutes after its table was loaded. `max_wal_size` was meant to bound that.

**The wrong guess** was that the server was replaying the load. That table is made by `CREATE TABLE AS`, which under `wal_level=minimal` writes no WAL at all. But autovacuum then marks each
page as visible, with a record of 60 bytes. So 2.5 MB of WAL made a recovery read 300 MB in 38,000 requests, and replicate it all again. Compressed page images have the same effect: an update of
every seventh row logged 74 MB, and its takeover took from 5 to 16 s. Recovery costs by pages, and PostgreSQL has no setting that counts them.

| Option | Verdict |
|---|---|
| A smaller `max_wal_size` | No bound, as above, and more page images for every busy database |
| `checkpoint_timeout=30s` | No bound in a bulk write, ten times the page images, and a checkpoint in wakes after short sleeps |
| A checkpoint before each sleep | Costs every sleep, and does nothing for a stack that is awake |
| Skip the checkpoint that ends a recovery, by starting as a standby and promoting | Needs `wal_level=replica`, which logs bulk loads too |
| **Count changed blocks in the volume, and ask for a checkpoint** | Shipped. At 128 MiB, or after 8 MiB once the writing has all but stopped |
| **Send only the blocks that differ** | Shipped. Of a recovery's blocks, 99% were stored already after the vacuum, 96% after a `COPY`, and 50% after the update |
| **Read ahead in the block file** | Shipped. The server's own advice, page by page, turns the kernel's read-ahead off |

Blocks count once each, or a small database under steady commits would be checkpointed for ever. The count begins again when a checkpoint has ended, since its own writes would set off the next.
They cannot be told from changes that it has missed, so a checkpoint during which much was written gets one more at the next lull.
A lull is judged by all bytes written, so that steady commits are none. A freeze closes the node's connection and does not wait for it.

Comparing checksums alone would let a user forge a block that is dropped, so the stored bytes are read. The first write after a sync is spared that, since it may be a commit.

Three nodes on one busy guest of 32 vCPUs, with the survivors' block files out of the page cache. The home is killed as soon as the statement returns, so no lull helps. Runs alternated: new, old, new.

| Before the kill | Takeover, s: old | New | Bytes that a survivor wrote to disk and network, MB: old | New |
|---|---|---|---|---|
| 300 MB loaded and vacuumed | 4.3 | 2.5, 1.5 | 1,489 | 258, 160 |
| Every seventh row updated | 5.1 | 3.6, 2.5 | 987 (a follower) | 327, 314 |
| 300 MB of random rows copied in | 2.7 | 2.2, 1.4 | 927 | 38, 121 |

Two earlier runs of the old code, with the machine busier, took 4.3 and 5.0 s, 16.4 and 8.3 s, and 3.2 and 12.6 s; two of the old byte counts are theirs. About a second of each takeover is the wait for the dead home.

On a quiet guest, confined to 12 vCPUs, three alternating runs of `5369cf9` and of this:

| | Old | New |
|---|---|---|
| Takeover 2 s after the vacuum, s | 3.7, 3.7, 3.6 | 0.6, 0.6, 0.6 |
| Takeover straight after the update, s | 3.7, 4.0, 3.7 | 1.7, 2.0, 1.8 |
| The update itself, s | 2.5, 2.6, 2.2 | 2.4, 2.7, 2.4 |
| `pgbench` load at scale 13, s | 3.8, 2.1, 1.7 | 1.8, 2.2, 1.8 |
| TPC-B with 8 clients for 20 s, a second | 1,824, 1,955, 2,146 | 1,914, 1,831, 1,912 |
| Copying in 1 GB, s | 25.8, 20.8, 21.1 | 20.0, 19.9, 21.3 |

**What is left.** Pages that are dirty in the shared buffers are not seen, which is up to 128 MB. The count does not outlast a sleep, so small changes over many short wakes wait for PostgreSQL's own timer.
