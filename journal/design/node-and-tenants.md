# Who gets the processors in a storm on two cores

Topic: Speed under load. Where a small storm's processor time goes, what the tenants weigh beside their node, and when a save may begin. Stands: yes.

**Problem.** [On two cores](../runs/small-failover-sweep.md) the median wake was no quicker than `193cba1`'s. Six wakes and two saves land in one second, and the cores are full.

## Where the time goes

`perf record` of both cores, over the first 1.8 s of three storms of `0cdd2975`, a new crowd's first among them. The sums are divided by the six wakes of the surge, though a seventh
and the traffic that follows are in them. The host was busier than in the runs above, and the median wake took 355 ms.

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

Sandboxes and mounts, which we had suspected, are under 2%. With the programs, the client, Raft, the proxy and working sets alone, the floor is about 165 ms, at which the cores would be 27% busy.
They are 79% busy over those 1.8 s, so the first second queues. [Loading less](whole-restores.md) is the largest cut. The saves are next, since nobody waits for them.

**A wrong lead.** A profile on a machine whose host stole half of the time put 8% in the fault workers' `epoll`, 6% in the refill and 3% in `sysmon`. On the quiet one each is 1% or less.
