# One file for each log

**Problem.** The log is read cold on every wake and synced on every database commit. It must also tell a torn last write, which is
harmless, from damage, after which the replica must not vote.

| Option | Verdict |
|---|---|
| One log shared by all of a node's groups | Not built. It would share syncs in a storm, but one bad block would touch every stack, and sleeping groups would pin old segments. |
| Segment files | Not built. A wake would list a folder and open several files. |
| One file, rewritten at each checkpoint | Shipped. A dormant log is 16 KiB and one read. A rewrite goes into the previous file's blocks, and the two names are exchanged. It holds up the writer for two syncs every 16 MiB. |

**Torn or damaged.** Checksums alone cannot say which, when the bad frame is the last. "Damaged if a good frame follows" misses the
case that matters most, the last acknowledged record, and misses a file cut short. So after each sync, once the acknowledgements
are on their way, the header is updated with how far the file is synced. It needs no sync of its own, because it can only
understate. A test flips every byte of a log and cuts it at every length, and each case reads as damage or as the whole log.
What remains is damage to the last write together with a power loss before the header is written back.

**Other traps that shaped it**

- A process that is killed leaves unsynced frames in the page cache, and the next would acknowledge them. After a failed sync the
  kernel even marks them clean. So opening a log writes and syncs again whatever lies past the header's mark. After a clean
  unload there is nothing, and a wake pays no sync for it.
- A reused file holds old frames, and tenants choose the bytes in them. Each checksum is seeded with the one before, and the first
  with a random salt.
- A frame holds the Raft state and the entries together. Otherwise a torn write could keep a change of members and lose the commit
  index that put the previous change in force.

**Measured.** An 8 KiB commit on three replicas that share one disk took 875 µs at p50, beside 477 µs for one bare write and sync,
and 229 µs on tmpfs. A minute earlier the same benchmark gave 7.3 ms, under a load average of 45, and a profile of the rerun found
nothing in the log to blame. The zeros written ahead of the frames, and the header's extra sector, were not measured apart.
