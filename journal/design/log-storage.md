# One file for each log

Topic: Data and ownership. One file for each log, which tells a torn write from damage. Stands: yes.

**Problem.** The log is read cold on every wake and synced on every database commit. It must also tell a torn last write, which is
harmless, from damage, after which the replica must not vote.

| Option | Verdict |
|---|---|
| One log shared by all of a node's groups | Not built. It would share syncs in a storm, but one bad block would touch every stack, and sleeping groups would pin old segments. |
| Segment files | Not built. A wake would list a folder and open several files. |
| One file, rewritten at each checkpoint | Shipped. A dormant log is 72 KiB and one read. A rewrite goes into the previous file's blocks, and the two names are exchanged. It holds up the writer for two syncs every 16 MiB. |

**Torn or damaged.** Checksums alone cannot say which, when the bad frame is the last. "Damaged if a good frame follows" misses the
case that matters most, the last acknowledged record, and misses a file cut short. So after each sync, once the acknowledgements
are on their way, the header is updated with how far the file is synced. It needs no sync of its own, because it can only
understate. A test flips every byte of a log and cuts it at every length, and each case reads as damage or as the whole log.

**The last write.** That left a hole: after a power loss the mark may not cover the last frame, though it was acknowledged. Damage to it
then read as a torn write, and the replica voted as if it had never had it. We first took this for a double fault not worth its price, and
kept it out of the simulation. Put back, it lost acknowledged writes in 2 of 600 seeds. One sync cannot prove that it finished, so:

| Option | Verdict |
|---|---|
| Store the frame's term and index in the header, in the same sync, and withhold votes until the log has that entry again (protocol-aware recovery) | Not built. It is free, but a frame that really was torn looks the same. After a power loss of all nodes, two survivors could not tell whether the third holds a commit, and would wait for it. If that node never returned, neither would the stack. |
| Sync the mark before acknowledging | Exact, and used for frames over 28 KiB, where the transfer outweighs the sync. For a database commit it costs 70 to 100% more. |
| **Write the frame twice in one sync** | Shipped until `5369cf9`. If either copy is whole, the frame is there; if neither is, it was not acknowledged. Raft knows nothing of it, so no election is harder than before. |

| Median µs for 8,300 bytes on one ext4 virtual disk, three runs | |
|---|---|
| Frame and mark, one sync | 222 to 267 |
| With the echo | 273 to 303 |
| With the echo, and no mark | 254 to 289 |
| Two syncs | 447 to 466 |

The echo lies *before* the first frame. So one stretch of damage, a cut or a zeroed tail, cannot take both copies without the first frame, whose
loss is always seen. There are two slots, since overwriting the only one would uncover the previous frame while its mark is still on its way. Frames of up to 1,536 bytes,
such as a wake's, fit in the header's own page and cost no I/O. A first version added the wide slots only once a log was busy, to keep sleeping logs at 16 KiB.
It gave the first commits of every wake a second sync, and needed a gap in the middle of the log; 56 KiB beside an image of many megabytes is the smaller price.

On an idle 32-core machine, medians of three alternating runs (`8e5cc0a` against `c552c1c`): a commit of 8 KiB went from 686 to 699 µs, with 16 callers
from 2,565 to 2,932, one of 1 MiB from 30.9 to 33.5 ms, and a wake's election and commit from 2.60 to 2.72 ms. TPC-B on an 8-core virtual machine lost more, 13 to 20%.
A second set of runs, on `b008fe4`, gave 628 against 714 µs for one caller, 2,642 against 2,828 for 16, and 2.61 against 2.69 ms for a wake.
That left two separate hits, on a frame and on its echo, between a power loss and the next load. So the echo [gave way to the second sync](../bugs/fixed/last-write-damaged.md), and that [to filler](one-sync.md).

**Other traps that shaped it**

- A process that is killed leaves unsynced frames in the page cache, and the next would acknowledge them. After a failed sync the
  kernel even marks them clean. So opening a log writes and syncs again whatever lies past the header's mark, and then the mark. After a clean
  unload there is one frame, and a wake pays no sync for it.
- A reused file holds old frames, and tenants choose the bytes in them. Each checksum is seeded with the one before, and the first
  with a random salt.
- A frame holds the Raft state and the entries together. Otherwise a torn write could keep a change of members and lose the commit
  index that put the previous change in force.

**Measured.** An 8 KiB commit on three replicas that share one disk took 875 µs at p50, beside 477 µs for one bare write and sync,
and 229 µs on tmpfs. A minute earlier the same benchmark gave 7.3 ms, under a load average of 45, and a profile of the rerun found
nothing in the log to blame. The zeros written ahead of the frames, and the header's extra sector, were not measured apart.

## What each fault of the disk leads to

| Fault | Result |
|---|---|
| Power loss during a write | The torn tail is dropped. It was never acknowledged. The disk must write each sector of 512 bytes whole or not at all, or the log counts as damaged. |
| Power loss, then damage to the last write | If it was acknowledged, the log counts as damaged. |
| A write or sync fails, or the disk is full | That replica stops, and is reloaded on demand. The other two carry on. |
| The log is changed, cut short, missing, or stays unreadable | The replica neither votes nor answers until it has a copy from a leader that a quorum without it has confirmed. In a group of two, the copy comes from the other voter. |
| A disk is slow or hangs | The stack [moves](../../docs/images.md#pacing) off it. If two or three are slow it stays, unless one write, or a cancelled save, is stuck for 20 s. |
| A sleeping replica's log or whole folder is lost | Each node reads its sleeping logs every 10 minutes, and the other members check after it restarts. The stack is not woken. |
| The state beside the log is damaged | The replica still votes and stores entries, and leads only to bring a whole replica up to date, until it has a copy. If no whole replica answers, it reads its own data again every five minutes, and goes on with it if it is sound. |
| A copy or diff would leave under 48 MiB free | It stops, and is tried again alone. If it still does not fit, and a quorum of the others is whole, the replica deletes its old volumes first. |
