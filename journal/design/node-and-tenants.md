# Who gets the processors in a storm on two cores

Topic: Speed under load. Where a small storm's processor time goes. Neither a heavier node nor later saves showed a gain, and both were left out. Stands: yes.

**Problem.** [On two cores](../runs/small-failover-sweep.md) the median wake was no quicker than `193cba1`'s. Six wakes and two saves land in one second, and the cores are full.

## Where the time goes

`perf record` of both cores, over the first 1.8 s of three storms of `0cdd2975`, a new crowd's first among them. The sums are divided by the six wakes of the surge, though a seventh
and the traffic that follows are in them. The host was busier than in those runs, and the median wake took 355 ms.

| ms of 485 | Where |
|---|---|
| 118 | Whole loads and streams: 60 in the kernel's copy, 12 to unpack, 11 to move raw pages, 11 to read, and 11 in two hashes |
| 90 | The programs, with their exits |
| 57 | The two saves and their copies. 23 is `smaps`, a third of that for the survey of a first sleep |
| 55 | Faults and their windows |
| 36 | The rebuild: 20 in its tasks, 8 to open and plan, 4 for file pages, 2 for the usher and 2 for the volumes |
| 26 | Working sets |
| 20 | Raft and the peer connections |
| 17 | Go's scheduler and stack growth |
| 15 | The client |
| 13 | The proxy and FUSE |
| 7 | The look at `/opt` and `/etc`, every ten seconds |
| 5 | The pool's refill |

Making sandboxes and mounting volumes, which we had suspected, are under 2%. With the programs, the client, Raft, the proxy and working sets alone, the floor is about 165 ms, at which the cores would be 27% busy.
They are 79% busy over those 1.8 s, so the first second queues. [Loading less](choosing-whole-loads.md) is the largest cut. The saves are next, since nobody waits for them.

**A wrong lead.** A profile on a machine whose host stole half of the time put 8% in the fault workers' `epoll`, 6% in the refill and 3% in `sysmon`. On the quiet one each is 1% or less.

## Two changes that were left out

**The tenants' weight** (`0c6b0a39`). Under cgroups of version 1 a node gives its tenants one thread's weight for each core, to match its own threads. But in the root cgroup Linux weighs a whole session as one thread (autogroup).
So in `small` the three nodes and the client together weigh 1,024, and their tenants 6,144. We expected that to starve the loads, the claims and FUSE. Version 2 weighs the two equally, and was not timed.

**Saves that wait for any load** (`fd0412ff`, tested in `2a0ae933`). A save makes way only for its own node's wakes. With this it also waits, for up to 2 s, while the pressure on two cores is over a quarter.

`59fd9ee3` switches between them from storm to storm in one crowd, after one storm to warm up. Each round of variants shares its arrivals, draws new records, and rotates the order.
It has the rule that [chooses whole loads](choosing-whole-loads.md) by their cost. In both runs no request was refused or answered wrongly.

    export TRIAL_FILE=/dev/shm/trial
    TRIAL="2048 1024 256 2048+way" bin/tidelab bench small --quick --idle 0s --follow 2s --window 6s --wakes 315 --time-limit 225s --floor 0 --seed 9201
    TRIAL="8192 1024 256" bin/tidelab bench mixed-storm --quick --wakes 598 --floor 0 --seed 9201
    python3 trial.py bin/bench.json

| A node's tenants weigh | Wakes | Mean of each round, ms | Slowest tenth | Slowest | Claim | Next requests: slowest tenth |
|---|---|---|---|---|---|---|
| `small`: 2,048, **as shipped** | 75 | 198, 459, 358, 310, 266 | 740 | 1,007 | 34 | 171 |
| 1,024 | 75 | 156, 581, 407, 182, 287 | 1,016 | 1,893 | 25 | 189 |
| 256 | 60 | 187, 554, 405, 224 | 989 | 1,327 | 20 | 383 |
| 2,048, and saves wait | 60 | 192, 380, 216, 410 | 744 | 1,043 | 31 | 165 |
| `mixed-storm`: 8,192, **as shipped** | 184 | 95, 62, 78, 61 | 167 | 277 | 7 | 39 |
| 1,024 | 184 | 80, 78, 64, 57 | 145 | 240 | 7 | 39 |
| 256 | 184 | 77, 65, 91, 70 | 162 | 282 | 8 | 59 |

The host was not quiet: it stole 0.9 s of each small storm, against next to none in the earlier runs. So a gain of a fifth could hide here.

- **A heavier node only moves the wait.** Its claims are quicker, and the apps then run more slowly. Full cores are not helped by another order, as [an earlier trial](scheduling.md) found.
- **Later saves** won three rounds of four, by a tenth over all. That is about their share of the profile, but within the noise, the tail is the same, and each sleep on a busy small machine would take 2 s longer. It deserves a quiet run of first storms, whose saves write whole heaps.
- The mixed crowd's first storm, which warmed up, had a wake of 986 ms. None of the next 552 took over 282.

## What is left

`small` does not reach 0.6 of `193cba1`'s time at the median. Only less work will do it, and none of the node's outside paging is over an eighth. PostgreSQL is the slowest part to rebuild: its tasks took 44 ms at the median, and the app's 20.
Building its background processes after the answer was not tried.

By reading, an app waits only for a server that its image has a connection to, or for one that it has used and that must boot. Both are needed: a pool must not meet a dead connection, nor a client a recovery.

## What a node's folder holds

| In `--dir` | Holds | If it is lost |
|---|---|---|
| `groups/` | The node's identity, and its replicas: logs and volumes | The node rejoins as a new one, and repair refills it |
| `images/` | Sleeping stacks' processes, and standby copies | Those stacks boot, with an empty cache unless it is durable |
| `releases/`, `kept/` | Apps' files, and the programs and libraries that images map | Fetched from other replicas |
| `digests` | Those of large programs and mapped files | The files are read again |
| `builds/`, `runtimes/`, `prepared/`, `stock` | Caches of builds, and an empty database that new ones [share](volume.md#shared-blocks) | Made again, the database after a restart |
| `certificates/` | Copies of issued certificates, with their keys | Made again |
| `mounts/`, `empty/`, `gossip`, `reserve` | Mount points, the last known list of nodes, and 8 MiB of room for a full disk | Made again, at the latest after a restart |
| `devices/` | The device numbers of sleeping apps' read-only folders | Those apps [see new ones](../../docs/capture.md#what-a-program-can-notice) once |
| `uptime` | When the node was down, or its clock jumped | A lone node trusts its clock at its next start |
| `trials/` | The throwaway databases of backups that are being taken | Those backups fail |
| `key`, `token` | The cluster key and the API token, unless `--key-file` and `--token-file` name others | Copy the key from another node; the token follows from it |
| `lock`, `in-use` | A link that names the folder's format, and the lock. An earlier release exits here, saying that `lock` does not exist. | Made again |
| `audit/` | Its copies of [the audit](../../docs/accounts.md#audit) | Other nodes give it theirs |
| `logs/` | Apps' output and requests | Those lines are gone |
