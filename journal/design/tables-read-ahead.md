# A database's files are read ahead only when its buffers are empty

Topic: Saving and waking processes. Hints read tables that PostgreSQL had in memory, in turns under one lock. Now only a first wake reads them, after the rebuild and side by side. Stands: yes.

**Problem.** With Gitea, PostgreSQL's tasks took 41 to 49 ms, against 11 for the reference apps. A log of the volume's requests showed three causes.

1. [A hint](volume.md) that had once seen a small file read fetched it whole for 32 to 64 wakes. PostgreSQL reads a page once and keeps it. So a later wake made 29 to 116 reads, of which about 10 were of use: the files of the login.
2. A file of over one block has a page of pointers, which was read under the store's lock, as were inodes and listings. So the helper's eight threads took turns at the disk, and the rebuild's own lookups queued behind them. One read of 10 ms stopped all.
3. The 128 hints were full before the login's files came. Gitea's sessions open about 260.

| Change | Its own gain |
|---|---|
| Tables and indexes are only looked up. Their content is fetched if the image says that the database has had no visitor since its boot, and then after its rebuild: small files whole, and 32 KB of the others, where a B-tree's root mostly is | Later wakes, five a side: PostgreSQL's tasks took 41 → 17 ms with Gitea and 21 → 14 with Miniflux. Their requests were held 68 → 55 and 30 → 28. The reference apps' did not change |
| A lookup or a read asks the kernel whether a block is in memory (`RWF_NOWAIT`). If not, it waits for it with no lock held, and begins again | That first wake's fetch, medians of four a side: 53 → 40 ms for Gitea's 268 files, 14 → 7 for Miniflux's 49, and 28 → 23 for Redmine's 174. Gitea's tasks in later wakes, 41 → 27 |
| Room for 384 hints, and 16 MB for all that one fetch reads | Not timed alone |
| The rehearsal reads the catalog of functions | It is meant for up to seven reads of a first wake. Not timed |

The first two together, in the first wake after a renewal with six requests. Medians of five a side, drawn in turns on a busy machine:

| ms, before → after | Gitea | Miniflux | Go | Python | Node |
|---|---|---|---|---|---|
| PostgreSQL's tasks | 49 → 14 | 20 → 11 | 12 → 8 | 12 → 8 | 14 → 13 |
| The request is held | 76 → 55 | 31 → 25 | 18 → 17 | 25 → 24 | 36 → 41 |
| The wait | 323 → 282 | 137 → 126 | 309 → 224 | 451 → 315 | 383 → 452 |

The reference apps' waits are their own faults, and noise. Over all 25 pairs the wait was 0.86 (0.71 to 1.06), and worse in nine.

In later wakes, 25 pairs gave 1.04 (1.00 to 1.11), so 90 more ran at `e6958664`. PostgreSQL's tasks took 0.73 (0.63 to 0.92) of the time, and the wait 0.99 (0.90 to 1.05), worse in 43.
By app that was 0.92 for Gitea, 0.85 for Miniflux, 0.97 for Go, 1.09 for Python and 1.11 for Node. **So the gain is the rebuild's, and only apps with many tables have one in their wait.**

**Cost.** One more system call for each page of the trees that a mount loads. A large app's wake makes up to 384 lookups ahead, at about 45 µs each. A booted database's first working set has about 1 MB more.

| Not built | Why |
|---|---|
| Remember which blocks a database read after its last boot | One that was filled by `COPY` or a restore has read none |
| Plan a query on each table in the rehearsal | The planner may run the app's functions, and a scan shows in its statistics |
| `READDIRPLUS` for the database's folder | It needs no hints, but each flush would then visit 900 files |
| Give the standby the hints | About 5 ms in a fifth of the wakes. Without them its first wake reads no table ahead |

**A near miss.** The first version repeated any reader of an inode after a wait. One of them counts blocks as it walks, and would have counted some twice against the quota. So only the three that can be repeated use `peekInode`.

**Tests.** `TestWhatAProgramKeepsIsFetchedOnlyWhenItHasYetToReadIt`, `TestTheWayToAColdFileHoldsUpNoOtherRequest` and `TestTablesAreReadAheadOnlyForADatabaseThatHasHadNoVisitor`.
