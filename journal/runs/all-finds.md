# Every earlier find, run in one go

Topic: Tests and measurements. None of 237 testers' scripts shows a loss or a wrong answer. Seven are outdated, one showed a new way to a clean stop, since fixed, two show faults that `193cba1` has too, and a few fail when the machine stalls.

A model ran them unchanged, 14 at a time, on one machine with 32 cores. Other work kept its load at 200 to 650, and some task waited for a processor about 45% of the time. The storage scripts had [the tunnel's password](earlier-finds.md#outdated).

| Commit | Right at the first try | Outdated | Open faults | Right only at times |
|---|---|---|---|---|
| `ab82834d` | 222 | 7 | 3 | 5 |
| `9523f297` | 223 | The same 7 | The same 3 | 4 others |

The two experiments came out [as before](earlier-finds.md). `postgres_17_index_fails_backup` and `valkey_timers_stop` ran with those servers, and are right. So is `wake_not_taken_back` again.

## On the final code

All ran once more on `6534fd4c`, 16 at a time, at a load of 25 to 145, with no second tries. 227 were right, among them `half_sent_reply_hangs`, `large_app_loses_sessions` and `wake_rings_only_once`. So was every twin.

- Six of the [outdated](#outdated) ones ended as before.
- `full_link_cuts_neighbours` broke off 21 of the overloading app's 1,123 downloads, and `database_url_breaks_asyncpg` failed its deploy.
- Two could not set up their fault. `bad_sector_wal_cut` never read its sector. In `reused_name_reaches_old_app` the name's shard lost its quorum with the two nodes that the script kills, so `destroy` was refused.

The rest of this entry is about the first two runs.

## Open faults

| Script | What it said | At `193cba1` |
|---|---|---|
| `half_sent_reply_hangs` | It could not tell, since [the app slept by a clean stop](../bugs/fixed/relayed-reply-boots.md). This was a regression, and has been fixed since | Right |
| `full_link_cuts_neighbours` | [40 of the overloading app's 1,146 downloads were cut](../bugs/fixed/full-link-cuts-downloads.md). The neighbour lost no WebSocket, and one of its 550 writes was refused. The second run cut one download | 118 downloads and 4 WebSockets were cut |
| `database_url_breaks_asyncpg` | [The deploy fails](../bugs/fixed/url-breaks-asyncpg.md) | The same |

## Outdated

A twin is a copy of the script that changes only how the fault is set up. [The earlier run](earlier-finds.md#outdated) says what outdated each.

| Script | Its twin | The project's test |
|---|---|---|
| `folders_dated_1970` | Its app answers. Right; the bug at `193cba1` | `TestFolderIsPackedWithoutExcludedFilesAndStoredOnce` |
| `mend_deletes_good_files` | It lowers the running node's limit. Right; a file is lost at `193cba1` | `TestAMendThatIsShortOfDescriptorsRemovesNothing` |
| `mremap_fails_after_wake` | It skips the deploy's request. Right | `TestARangeThatIsOpenedUpAcrossASleepIsOneMapping` |
| `recover_skips_retired` | It goes on when `drain` says to keep the disk. Right | `TestAGroupIsNotRecoveredFromAReplicaThatTheDirectoryKnowsToBeReplaced` |
| `wake_rings_only_once` | Its poller waits in short steps. Right in 11 of 12 runs: see below | `TestAWakeThatHasComeIsKeptUntilTheAppHasHadTimeForIt` |
| `lost_name_splits_app` | None: `recover` loses no name, at `193cba1` either | [Those of its fix](../bugs/fixed/name-reaches-old-stack.md) |
| `reset_socket_fails_restart` | None: it wants the memory that [a decision](../bugs/fixed/reset-socket-fails-save.md) gave up | `TestPacketsBehindAResetSurviveSleepsOnceItIsRead`, `TestARestartLosesNeitherAResetNorThePacketBehindIt` |

The last two tests are new. They want the error, the packet and the cache in every case, and the memory once the error is read. Both fail if a save takes the error.
The second also failed in one of three batches on sound code, when the directory was too slow to answer before the restart. It is among the long tests.

**The twin of `wake_rings_only_once` once saw no job run within 50 s**, at a load of 650. The stack was awake, which the original bug's was not. The script reads the app's log, and takes a failed `logs` for an empty one; one such call had failed for a slow quorum.
Nothing shows whether that job ran. It did in the eleven runs that followed, and in eight more with both followers paused for 25 s.

## Right only at times

Each was right when it was run again, which excuses only those that met a taken port.

| Script | Why |
|---|---|
| `stale_replica_blocks_drain`, `sidekiq_job_hidden`, `deep_image_crashes_client` | Other nodes on the machine held three of their ports |
| `script_name_drops_clock_fix` | Its first deploy was refused, as the directory's nodes were "up, but too slow" |
| `zone_repair_fills_disks` | One of 30 `psql` connections was closed, and later 20 of 30 requests were refused, at a load of up to 650. No disk passed 75%, so it is not the script's bug. It was not traced |
| `lost_app_blocks_drain`, on `9523f297` like those below | Its first deploy was refused, for a slow directory too |
| proxy's `load` | 30 of 1,328 calls failed beside moves and restarts: 18 refusals, 11 times 502 and a cut answer. It fits [a starved hand-over](../bugs/open/starved-hand-over-refuses.md). Three more runs were right, as were three of `193cba1` beside them |
| `bad_sector_wal_cut` | In 3 of 4 runs the damaged sector was never read, [as before](earlier-finds.md#again-on-891cb74) |
| `large_app_loses_sessions` | **An app with a heap of 1 GB lost its memory in 2 of 4 runs**, at a load of 140 to 280, after a request had been refused twice. No node logged a cause, and the app's log was not kept. A copy that prints it then saw 58 sleeps and no loss, at a load near 100, and 18 at `193cba1`. So it is not traced, and may be a regression |

## Right by a clean stop

These check no wake: `closed_sender_bytes`, `tmp_listing_repeats`, `small_differences` and `mapped_read_only_file_boots`, as at `193cba1`, and `full_unix_socket_boots`, which woke there.
Its `dd` waits in a write of 32 KiB to the full socket, and the note says "a thread waits in a blocking write or receive". That is the price of [stopping threads only outside transfers](../design/stopping-outside-transfers.md).
