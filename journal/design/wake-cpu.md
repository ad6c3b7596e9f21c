# Where a wake's time and CPU go

Topic: Speed under load. Where a wake's processor time went, and the first cuts. Stands: yes; cycle-overhead has newer figures.

The goals are 50 ms of CPU a wake, and so 64 wakes on 8 cores in 500 ms. Neither is met: a burst takes 75 ms a wake and 0.9 to 1.0 s.

Unless it says otherwise, all below is from one 8-vCPU EPYC guest that ran three nodes and the client. The app's pool closed idle connections after 200 ms, so that a short
loop still opens a new one in each wake. The host's speed drifted by 10% within minutes and by more within the hour, so only neighbouring runs compare.

## One wake

A scheduler trace of a 54 ms wake with a 1 GB heap, at `3d4433f`:

| Until, ms | What |
|---|---|
| 4 | Find the home, and read the stack's state from the disk |
| 17 | Rebuild the app and install its working set. The claim and the mount, beside it, end 2 ms sooner |
| 32 | The app's own code, with 75 faults in a row |
| 34 | Redis |
| 42 | A new PostgreSQL backend: 1 ms to fork, and 4.5 to start |
| 47 | Its first query, with cold catalog caches and 11 faults |
| 54 | The insert, its commit on two disks, and the answer |

The database's 18 ms looked like the largest cost that could be avoided. But most of it is PostgreSQL's own work for any new connection. About 2 ms were faults, and 1 ms four FUSE
requests, which the volume's helper now makes first: closing a file makes the kernel doubt its attributes. These were weighed and not built:

| Idea | Would save | Why not |
|---|---|---|
| Put a logged-in backend in the image, and give it the app's first connection | About 7 ms | The node would have to speak the protocol, swap a socket under a stopped process, and relay for good if the guess is wrong |
| The same with a backend that is only forked | About 2 ms | One more process to save and rebuild |
| Resume the database and cache with the app | 1 to 2 ms | They would run, and be saved again, in wakes that do not use them |
| Mount the volumes before the claim has ended | 1.5 ms, if the claim is the slowest | It was not, on one machine |

Alternating runs of 40 lone wakes show how little is left outside paging. In the first pair both heaps were still being collected.

| | p50, ms | p90 | Slowest | CPU a wake |
|---|---|---|---|---|
| `8e5cc0a` | 46, 41, 43 | 93, 47, 53 | 839, 74, 77 | 117, 101, 112 |
| `0c89f1d` | 50, 39, 42 | 476, 50, 48 | 1,035, 75, 77 | 123, 105, 110 |

## Many at once

We expected the kernel's locks to serialise a burst: rtnl, mounts, cgroups. With [sandboxes made ahead of time](sandbox.md) none of them showed in the profile. What did show was cores that
stood a third idle. Go runs only `GOMAXPROCS` threads, and counts one that waits for the disk, a fault or a FUSE request until its monitor notices. So the node now has four slots a core.

| Last of 64 wakes, ms; two runs of three bursts; light stacks, no standby | |
|---|---|
| `8e5cc0a` | 1,163 to 1,446, and 1,031 to 1,094 |
| `c7a8513` with 8 slots | 1,112 to 1,343, and 1,256 to 1,418 |
| With 16 | 928 to 1,045, and 956 to 1,153 |
| With 32. **Shipped** | 894 to 1,034, and 877 to 976 |

The last three alternated, and the first ran ten minutes before them. The slots [cost a saturated proxy a fifth](proxy.md#what-is-left-for-an-empty-request). The cores are now about 85% busy,
so only less work can help. `perf record -a` over two bursts, for each wake:

| ms | Where |
|---|---|
| 39 | Paging: 12 to install, 11 to decompress, 4 to read, and the faults |
| 18 | Node, PostgreSQL and Redis themselves |
| 13 | The engine: 8 in the rebuilt tasks, 5 to plan, claim sandboxes and make the links |
| 7 | Go's scheduler, collector and stack growth |
| 6 | FUSE: the mounts, lookups and the helper |
| 5 | Raft and the peer connections, on three nodes |
| 3 | The rest, with the client |

Making the next set of sandboxes costs about 25 ms more, in a lull.

A later profile, of bursts of 32 light stacks from their ninth wake on, with images on tmpfs, found 110 ms a wake and no single large part. Working sets were 15 to decompress, 18 to install and 7 to read;
the rebuilt tasks took 15, faults 7, fork markers 4.5, and the programs themselves 14. Reaching 50 ms needs working sets of well under half the size. Nothing was changed for it.

## The sleep

A save copied the working set into the heap on one thread, compressed it, and only then wrote. Now each compressor reads its own pages from the frozen process, and
[the scan skips the heap's holes](mappings.md#the-holes-again-at-a-save). At full size on 32 vCPUs, the medians of three alternating runs of five sleeps went from 69, 69 and 70 ms (`8e5cc0a`) to
64, 60 and 57 (`c80deeb`). The slowest sleep, 110 ms, was the new code's. CPU did not fall measurably: compression, `smaps` and the processes' exit are most of it. So an idle stack's save
also waits while wakes queue. That has a test, and no measurement.

## Also tried

These are from a 32-vCPU guest.

| Change | CPU a wake | Kept |
|---|---|---|
| Join V8's mappings | about 19 ms less at 1 GB; see [mappings.md](mappings.md) | Yes |
| Let garbage pile up (`GOGC=800` against 100, alternately, busy machine) | 146 and 129 against 104 and 103 ms | Yes, as a fixed slack in the node |
| `GOMAXPROCS` 8, and 4, against 32 | 104 and 103 against 95 ms; the median wait rose to 41 and 47 ms | No |

## Wrong guesses

- **The first bursts took 2.3 to 3.3 s,** so every later change looked like a large gain. They ran under `perf`, on a new guest. The same commit took 1.0 to 1.4 s an hour later.
- **`sysmon` looked like 10 ms a wake.** That profile followed our own tasks, and following a task makes each of its
  context switches dearer. The whole-machine profile gave 2.4 ms.
- **CPU seemed to leak after about 45 cycles**, rising from 120 to 300 ms. It was nearly all faults, with five times
  the bytes read. Most likely V8 had begun a full collection, which a stack that is awake for 70 ms at a time never finishes;
  we did not confirm this from V8's own log.
