# All testers' scripts, up to `fc8ec4ca`

Topic: Tests and measurements. Of 360 scripts 347 say "right", 14 of them only at a later try. Eleven are outdated, and two report what is known and allowed. None shows a new loss, leak or wrong answer.

A model that wrote none of the code ran them unchanged, on twelve cores of a 32-core machine. Data lay in memory, but for that of `tenants/`. They include the 111 that [the last check](promises-at-1bb02dc5.md#the-testers-scripts) left out, and `zone_repair_fills_disks`.
The code changed meanwhile, so **only 93 ran on the final code**: 89 of the 93 for losses, `expiry_ends_redis_on_short_disk`, and three that judge by time. The other four for losses are outdated.

| Commit | At a time | Machine | First tries | Right | Bug | Could not tell |
|---|---|---|---|---|---|---|
| `0604a1ae` | Up to 24 | A load of 250 to 310 | 257 | 230 | 6 | 21 |
| `e9262904` | 5 | A load that fell from 250 to 40 | 103 | 103 | | |
| `fc8ec4ca` | 5 | Quieter | None: 93 ran again | 93 | | |

Each that was right ran once or twice, which proves little for a race. The experiments and the `measure` folders, which are no part of the 360, did not run.
Missing packages were laid over `/usr` in a mount namespace. The storage scripts had [the tunnel's password](earlier-finds.md#outdated).
The seven bugs of `reports/` that the last check left open are gone, and `durable_switch_loses_keys` keeps its 30,000 keys.

## Outdated

A twin is a copy that changes only the set-up. All ran at `0604a1ae`, but for the twin of `mend_deletes_good_files`, at `fc8ec4ca`. A second reader, a model, read these reasons and the twins' changes, and accepted them. The changelog names the first change.

| Script | What it says | Why | Its twin |
|---|---|---|---|
| `meta_keys_bar_sleep` (new) | Bug: no sleep in 120 s. Right at `53947997` | Its worker is `sleep infinity`. [A worker of an unknown queue keeps its app awake](../design/timed-work.md), and `status` says so (`a0bdd139`) | With `--sleep-anyway`: right, asleep after 13 s. The release took 14 |
| `renewal_drops_wake` (new) | No sleep came. Right at `53947997` | The same: one of its apps has a worker that asks for its own wakes | With `--sleep-anyway`: right, both jobs ran |
| `site_drops_pages_named_env`, `site_downloads_use_up_descriptors`, `site_types_from_node` | The deploy is refused | [A folder with other files than pages must be named](../design/sites-are-named.md) (`11d71ee1`) | With `--static .`: all right |
| `folders_dated_1970` | The deploy fails | A release must answer a request (`29d436a9`) | Its app answers: right |
| `mremap_fails_after_wake` | 502 | That request runs a handler that works once | It skips that request: right |
| `recover_skips_retired` | `drain` fails | It says to keep the disk (`89285c5f`) | It goes on: right |
| `mend_deletes_good_files` | No verdict, and its nodes stay | Idle connections give way (`a0654ebe`), so the script runs out of descriptors first | It lowers the running node's limit: right, after five refusals |
| `lost_name_splits_app` | No name was lost | [As before](all-finds.md#outdated) | None |
| `reset_socket_fails_restart` | Bug: the memory is lost, as at `53947997` | [A clean stop is better than a lost error](../bugs/fixed/reset-socket-fails-save.md) | None |

The first two show a cost of that decision. An app that writes `wake-at` from its own worker slept under the release, and now stays awake until its owner allows the sleep.

## Known

| Script | What it says |
|---|---|
| `crash_boots_awake` | A kill boots an awake app with an empty cache, which the promises allow. None of 154 requests failed |
| `full_link_cuts_neighbours` | 4 of the overloading app's 1,127 downloads were cut, and 6 of 1,132 at `53947997`. The neighbour lost nothing. It fits [what the kernel still cuts](../bugs/fixed/full-link-cuts-downloads.md), and was not traced |

## Right at a later try

| Script | At first | Then |
|---|---|---|
| `busy_stack_pauses` | Bug: waits of 0.80 to 1.76 s at a load near 290, where it allows 0.5. See [the open bug](../bugs/open/roll-holds-busy-apps.md) | 0.30 to 0.43 s |
| `wake_after_renewal` | Bug: 213 to 366 ms after a renewal, and 72 to 81 before | 156 to 265 ms, and 56 to 126 before. It allows a median of 250, so such a wake still takes about twice as long |
| `hot_node_shares` | No cluster formed. Next the bug, beside the test suite: the hot node kept 38 of 60 wakes, where it allows 36 | 33, 36 and 35. In turn with those, `53947997` kept 31, 32 and 34. The pass is narrow, and three runs do not show whether the difference is real |
| `ref_breaks_relative_submodule`, `shard_maker_is_down`, `known20_token_sets_any_limit`, `ipv6_wildcard_unreached` | No cluster formed | Right |
| `restart_cuts_slow_request`, `moved_domain_restart` | A restarted node did not come back | Right |
| `opened_copy_expires` | Twice its loop device stayed, and once no cluster formed. At `53947997` it stayed too, held by another test's mount namespace | Right twice |
| `bad_sector_wal_cut` | Twice no leaf mapped only WAL, as at `53947997` | Right twice |
| `dotted_headers`, `cut_response_looks_whole`, `cron_zone` | The tester's set-up lacked `php` or a gem. The second then once formed no cluster | Right |

Seven runs formed no cluster, and two lost a restarted node. Other tests' nodes take random ports from 10,000 up, and were seen to hold 31 of these scripts' ports at once. That is the likely cause, but the scripts delete the nodes' logs, so it is not shown.
None of the 93 scripts on the final code met it.

## Right without the full check

`small_differences`, `tmp_listing_repeats`, `closed_sender_bytes`, `mapped_read_only_file_boots` and `full_unix_socket_boots` are right [by a clean stop, as before](all-finds.md#right-by-a-clean-stop).
`opened_copy_expires` ends early, since the node that was put back does not go on from old data.
