# Breaking windows, packed layers and whole loads

Topic: Memory. No wrong page came. Whole loads had three outages, two failing tests, and had taken paging out of many others. Stands: yes.

A model that wrote none of this code read it and tried it, for half an hour on an overloaded machine. The control was `193cba1`.

## Found and fixed

| What a user does | What came | The control | Cause, and the fix |
|---|---|---|---|
| A server's process forks, and its child forks again. They share 88 MB under a limit of 160 | Killed for memory at each of 3 wakes, then a boot | Woke 3 of 3 | Only a parent's own children inherit. All that the parent passed on was left out of the count of copies, so the grandchild's looked like the tenant's one copy. Now only what heirs inherit is left out |
| Four such apps, with 8 grandchildren over 100 MB, wake at once on a node of 1.6 GB | Refusals for 17 to 24 s, and three lost their memory | 0.2 s | The load was booked as if all inherited: 100 MB, where it took 1 GB. The rest is now booked once the family is known, and if it does not fit the wake starts over with paging: 0.2 s |
| Nine tenths of a 21 MB layer are zeroed, and a standby has it | Refusals for 12 s | 0.02 s with 31 MB zeroed | The load fetched every page, one by one. It now gives way to paging after 256: 1.1 s |

The second fix starts a rebuild twice for such a tree. Knowing the family before the choice would spare that, but would miss the other reasons for a copy, such as areas that are unlike.

## What held

The program has four threads in each process. They write, check, discard, protect, unmap, `mremap` and fork at random, over stamped pages of four kinds and 8 MB of shared memory. A count of requests shows a stale image.

| Trial | Wakes | Wrong or cold |
|---|---|---|
| One process, a parent with two workers, and three generations, moved at random among `193cba1`, a node that loads whole and one that pages; then with all upgraded | 571 | 0 |
| The same after the three fixes | 427 | 0 |
| 420 MB, mostly paged and streamed, and two families near their limits | 595 | 0 |
| The twin test: 120 seeds as it is, and 50 with every wake whole | | 0 |
| The tests of `capture` and `fdstate` with every wake whole | | Only the five that count faults or bytes read failed |
| Ten apps of 100 MB on a node of 1.6 GB: about half were loaded whole | 40 | 0 |
| 4 KB to 7 MB of a layer zeroed, with a standby and without | | No wrong answer. Without, the request that needs the page gets 502 and the app boots |

One damaged page beside a paused standby costs a whole wake 3.3 s, the fetch's timeout, though the request does not need that page. That stays.

## The second reading

| Test | Verdict |
|---|---|
| `inBallast` in both `TestLateImageDamage…` | As strict. **But** the tests of damaged replicas search raw volume blocks with it, found nothing, and failed. They have the old search back |
| `harness.Paged` in those two, `TestNothingLeavesAFork…` and `TestASlowDiskRefuses…` | As strict |
| `TestReadsThatHangOnTheHome` | Missed: a whole stack reads no image, so it failed. It is paged now. That run's first try then missed the 10 s deadline, by 2 and 5 s at a load over 300. Beside the unpaged test as a control it took 5.6 and 7.1 s, and the control 6.1. Ten more took 5.3 to 9.4 s, so its margin is thin on a busy machine |
| `harness.Paged` in `TestAWakeIsTimedToItsFirstAnswer` | As strict: its premise is back, and no assertion changed |
| Both `TestAFirstWakeKnows…` in `host` | They count faults, of which a whole wake has none. Paged now |
| `test/compat` | Real runtimes were no longer paged. The light runtimes, both races of visits and sleeps, and the workers under a limit now run both ways |
| `test/chaos` | Its witness is small enough to be loaded whole. A paged run is added, under `long` |
| Units of `pager` and `capture` | They page unless they ask otherwise |
| `TestAWakeLoadsEverythingIfTheKernelHides…` | Sound: a whole tree's moves send no events, so the old set-up cannot arise |
| `shelf_test.go` | Went with the shelf. Damage in a window has a new test, and `beside.c` covers readers that race |
| `policy_test.go` | Its model changed with the rule. The dense part is a quarter as large, and may now be installed in full. The crowd's "few faults" are 30, not 50. Scans got a stricter limit |
| `TestRecordedWakesCanBeReplayed` | Weaker, for a real loss: see below. The 400 pages are back beside the 200, but with five wakes for three |

## A third reading

Another model read the fault path, the stream, forks, moves, the scan and packed layers. It found two races that could give a wrong page. Neither was seen in a run: each test stands in for the timing.

| Race | Fix | Test |
|---|---|---|
| V8 keeps its faults in a whole load. A fault's thread finds a page pending and loses its processor. The load ends, and the program writes to the page. The late copy then took it for one that `ps` had zeroed, and wrote over it | Nothing is written over once the tree may run, and it waits for the copies under way | `TestACopyThatComesAfterAWholeLoadLeavesTheProgramsWrites` |
| A save takes an unchanged page of the working set from memory, under its old block. If that was lazily freed, outlived the save's own drop of such pages, and went just then, zeros got a sound checksum, and a fork with the same block would read them. Only new blocks were checked for this | A page must still have the hash with which it was given out, or it is read from the image | `TestAnOldBlockKeepsItsContentThoughItsPageIsDroppedDuringASave` |

## Dense routes are learned later

Only a page that faults is learned. A shelved page faulted, and one in a window does not. A route of random pages in 64 MB, always paged, one run each:

| Pages | Replay, ms in each wake, `3e58dfab` | Now | Real faults on the disk, `3e58dfab` | Now |
|---|---|---|---|---|
| 200 | 43, 1.4, 1.1 | 48, 13, 1.6 | 205, 2, 0 | 211, 5, 0 |
| 400 | 58, 4.3, 1.7, 1.9 | 49, 53, 20, 2.9 | 285, 8, 0 | 395, 21, 0 |
| 1,000 | 64, 68, 14, 3.9 | 48, 51, 56, 45, 59, 40, 11 | 278, 266, 3, 0 | 417, 403, 166, 0 |
| 3,000 | Not in eight wakes | Not in eight | 26 in the sixth | 17 in the eighth |

So it takes up to two more wakes in the pager, and up to four in the replay. In the replay no wake is slower than the old first one. It is not mended: listing a window's pages would make working sets up to 64 times as large, which needs a storm to judge.

## Not tried

A kill of the node in the middle of a stream; PostgreSQL and Redis beyond the existing tests; kernels other than 6.18; cgroups of version 2; the long tests of heavy runtimes.
