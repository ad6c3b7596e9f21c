# The earlier finds, run again

Topic: Tests and measurements. Of 223 testers' scripts 207 say "right", 13 are outdated by a change that was meant, three are as at `193cba1`, and none shows another regression.

A model ran them unchanged on `58aac60`, ten at a time, on one machine with 32 cores and a load of 40 to 90. Each that was right ran once, which proves little for a race such as `full_link_cuts_neighbours`.

| Finds | Scripts | Right | Outdated | As at `193cba1` |
|---|---|---|---|---|
| Losses and wrong answers of `193cba1` | 25 | 23 | 2 | |
| Its overload, systemd unit and planned steps | 7 | 6 | | 1 |
| Those of `5369cf9` | 191 | 178 | 11 | 2 |

Not run: the finds in which something ordinary is refused, and those of a zone's repair and of certificates.

Two experiments give no verdict. In `caveats`, a token of 5 s has expired after a sleep of 15. In `rollback_return 4 4`, each replica serves the same history, and `status` names the kept copy.

## Outdated

"The twin" is a copy of the script that changes only how the fault is set up.

| Script | Why it is not right | The twin | The project's tests |
|---|---|---|---|
| apps/`folders_dated_1970` | A release needs an HTTP answer to go live, and this app only hangs up | Its app answers. Right; the bug at `193cba1` | `TestFolderIsPackedWithoutExcludedFilesAndStoredOnce`, `TestFilesKeepTheirTimesThroughATakeoverAndARestore` |
| images/`mremap_fails_after_wake` | The same decision. The deploy's request runs a handler that works only once, so the script's gets 502 | It skips that request. Right, as are the other 11 with this server | `TestARangeThatIsOpenedUpAcrossASleepIsOneMapping` |
| load/`mend_deletes_good_files` | [Idle connections give way](../design/overload.md), so the script runs out of descriptors before the node does. It then leaves its nodes running | It lowers the running node's limit. Right; two files lost at `193cba1` | `TestAMendThatIsShortOfDescriptorsRemovesNothing` |
| jobs/`wake_rings_only_once` | Time asleep counts, so Sidekiq's poll is due at the wake, and the job is done before the script can move the stack: 8 of 8 tries | Its poller waits in short steps. Right; the bug at `5369cf9` | `TestJobsInDoubtKeepAStackAwakeForAWhile`, `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack` |
| lifecycle/`reset_socket_fails_restart` | **It reports its bug**, and was right at `193cba1`. [A clean stop is better than a lost error](../bugs/fixed/reset-socket-fails-save.md), so the app loses its memory. The cache is kept | None | `TestPassingStateIsBusy`, and the new `TestARestartKeepsTheCacheOfAnAppThatIsNeverFitToSave` |
| storage/`bad_sector_wal_cut`, `mend_fails_wal_cut` | A tunnel's URL is the only way into it, and these connect with no password | Unchanged, with `TIDEWELL_TUNNEL_PASSWORD` and `PGPASSWORD` set. Right | `TestNothingCommitsAfterAFailedRead`, `TestAHealedBlockIsServedThoughItCannotBeStored` |
| storage/`far_over_limit_truncate`, `full_after_vacuum_full`, `full_truncate`, `notify_fills_disks`, `small_tables_pass_quota` | The same | The same | `TestOnlyTheTenantsDataStopsAtTheLimit`, `TestAnOverdraftIsGrantedOnceFromWhereTheVolumeBecameFull` |
| storage/`rebuild_fills_disk` | The same | The same | `TestAReplicaWithNoRoomToCatchUpMakesWayOnlyWhileTheOthersAreWhole` |

Of storage's eight, only `bad_sector_wal_cut` was run on `193cba1`. The unchanged `mend_deletes_good_files` was not.

## As at `193cba1`

| Script | On both |
|---|---|
| load/`drain_refuses_uploads` | **The bug**: [a drain refuses a few large bodies](../bugs/fixed/drain-refuses-uploads.md) |
| cluster/`lost_name_splits_app` | It cannot tell: no name is lost |
| cluster/`recover_skips_retired` | It cannot tell: `drain` fails, and says to keep the disk |

## Right at the second try

- cluster/`full_node_stops_recover` and `moved_domain_restart` formed no cluster. At that time the nodes that `mend_deletes_good_files` had left held one of the ten ranges of ports.
- outside/`unit_gives_up` was first started without its variable.

## Again on `891cb74`

160 of them ran once more: the losses and wrong answers but for the two outdated ones, whose twins were right; the unit's; and all of storage (with the password), backups, images, lifecycle, proxy and tenants. 157 were right.
`reset_socket_fails_restart` and `mremap_fails_after_wake` were as above. `bad_sector_wal_cut` had all its rows, but could not tell, since the damaged sector was never read.
In five more runs it was right five times. `193cba1`, beside it, was right twice and could not tell three times, once for that reason.

## Again on `da09a7d2`

After the rewrites of the pager, the image and log formats, a stack's life cycle and the sandboxes' mounts, 139 scripts ran unchanged, six to ten at a time, at a load of about 45 to 100.
133 were right at the first try, and none shows a regression. They were the finds of `193cba1`, now with the refusals, a zone's repair and certificates; all of storage (with the password) and images;
and a choice from lifecycle, backups, proxy, cluster, jobs and tenants. Each that was right ran once.

| Not right | What it said | Why |
|---|---|---|
| load/`full_link_cuts_neighbours` | **The bug**: 2 of the overloading app's 1,124 downloads were cut. The neighbour lost nothing | It fits [the open bug](../bugs/fixed/full-link-cuts-downloads.md), but was not traced. Two more runs and the control were right |
| apps/`database_url_breaks_asyncpg` | **The bug**, as at `193cba1`. The control is right | [The URL keeps `sslmode`](../design/extensions.md) |
| lifecycle/`reset_socket_fails_restart` | **The bug**: the app loses its memory, and the cache is kept | Outdated, as above |
| apps/`folders_dated_1970`, images/`mremap_fails_after_wake` | They cannot tell | Outdated, as above. Their twins were not run |
| outside/`shard_outage_reissues` | No verdict within 240 s | The limit was too short: a right run waits for 340 s. With more time it was right, as was its control |

The two experiments came out as above. `drain_refuses_uploads` is now right, and so is `known22_shared_file_locks`.

Four of images' scripts are right because the app was stopped cleanly and told, so they check no wake: `small_differences`, `tmp_listing_repeats`, `mapped_read_only_file_boots` and `full_unix_socket_boots`.
The first three are so at `193cba1` too. The last woke there, and now boots in 4 of 4 runs, since [no thread is stopped inside a transfer](../bugs/fixed/finisher-stops-unwinding.md).

Not run: `mend_deletes_good_files`; `postgres_17_index_fails_backup` and `valkey_timers_stop`, which need other servers; and the other finds of `5369cf9`.
