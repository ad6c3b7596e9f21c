# The check of all promises, at `1bb02dc5`

Topic: Tests and measurements. None of 142,648 acknowledged writes was lost or doubled, and no answer was stale. An earlier find showed a new loss of a cache, since fixed. Starved nodes missed deadlines, and two outages had other causes.

The tester is a model that wrote none of the code. Each load ran once, with seed 5383, and no limit was changed.
All shared six cores of a 32-core machine whose mean load was 127, with disks in memory. In the first half hour those cores were 92% busy, partly with the tester's own builds, and some task waited for one 67% of the time.
The script asks for 14 cores, so **this says little about deadlines**.

| Load | Minutes | Steps | Requests | Writes | Broken |
|---|---|---|---|---|---|
| `scripts/check-promises DIR faults` | 30 | 72 faults and restarts, 20 drains, 271 deploys | 224,930 | 99,725 | `takeover` 7, `restarts` 18, `planned` 33, `wake-time` 41 of 176 |
| `kinds`, beside it | 30 | 55 faults, 21 drains, 54 suspensions | 54,450 | 29,065 | `takeover` 2, `planned` 1, `wake-time` 11 of 53 |
| `upgrade`, from `53947997` | 4 | 6 restarts, 38 deploys | 20,175 | 10,652 | `wake-time` 12 of 29 |
| `--faults demote --node-flag=--demote-after=1s`, on three nodes | 4 | 20 kills, 33 demotions | 6,375 | 3,206 | `takeover` 1, `wake-time` 1 of 9 |

The upgrade lost no cache and no memory. Its 164 refusals all came from a node that was itself restarting.

## The promises

The checker judges 44 of [the guarantees](../../docs/guarantees.md). Each had cases in the first two loads, and all but the four above were kept.

| New promise | Evidence | What the record cannot judge |
|---|---|---|
| Accounts | 4,248 apps reached, each by its owner | Roles, expiry, ceilings and proof of domains |
| Suspension | None of 1,944 visits was served | Jobs, schedules, tunnels, and the wake from images after `resume` |
| Audit | 44,931 searches for a line, most of them repeated | Any call but a deploy, an audit that admits a gap, and a lost disk: `kinds` wipes none |
| Usage | 1,246 bills never shrank or counted too much | The 2%, bytes, and the minute that a crash may lose |
| `roll` | Three rolls, for reboots and a new key, took no turn while a node was away | `--zones`. A roll of reboots excuses `memory-kept` and `undisturbed` throughout |
| Demotion | The last load, and two orderly reboots beside a dead node | The real 5 minutes. `check-promises` never runs `demote` |
| Moves while running | 46 succeeded beside calls, and lost nothing | Whether one must succeed: `moves` judged 14 of 401, those that met nothing. Large heaps |
| Renewals, new kernels | None in the record. Three scripts below were right | All of it |

Nor does it judge `db upgrade`, probes and timed work, builds, HTTPS, limits, clock jumps, storms, the boot after an unusable image, or real disks. The parts `planned`, `calm`, `planted` and `simulation` did not run.

## What was missed

| Miss | Evidence | Verdict |
|---|---|---|
| All of `restarts`, and 33 of `planned`: one burst | A zone stopped while a replica moved within it | [A bug](../bugs/fixed/zone-stop-meets-move.md) |
| Outages of 21 and 14 s | A drain had left two replicas in the zone that then lost power. They ended with its return | [A bug](../bugs/fixed/drain-crowds-zone.md) |
| Three of 11 to 15 s | Two kills 10 s apart, one of them in a deploy. Starved for three quarters of each, with a steal of 13% | Starvation |
| Two of 10 and 11 s in restarts, two of 11 and 12 s after all nodes lost power, and one refusal in a drain | Starved for 71 to 79% of each | Starvation |
| One of 10.6 s in `demote` | The other voter was killed before the demoted node had its vote back, and was away for 3.7 s of it | Allowed |
| The 41 slow wakes of `faults` | Each was starved for over half of its time. The two of 10 s waited for a drain | Starvation |

With no fault in force, `faults` had 132 waits of over 0.5 s. 106 met a drain, a deploy, a move, a sleep, a flood or a wake. In the other 26, tasks waited for a processor 57 to 83% of the time.
The longest of those, 4.2 s, was a client's own slow upload, which the checker takes for an outage. The next, 3.3 s, left nothing in the logs. All 65 in `kinds` met an order or a wake.
210 moves failed with "a request cancelled the sleep". Most met a session or a slow request, as the manual allows. [One more cause](../bugs/fixed/move-to-own-home-fails.md) was found by hand.

## Earlier releases

Under each of the six, an app slept on one node, and then woke from its image under `1bb02dc5` with its memory, cache, row and file.
Of the 24 tests that start an earlier program, 23 passed. **The rolling upgrade from `8e5cc0a` failed** on one 503, as it [has before](mid-round-check.md#earlier-releases). The entry and the stopping home both still ran that release. It was not repeated.

## The testers' scripts

248 of 359 ran, up to 13 at a time: all 93 for losses, all 24 of the last release's other finds, and 108 of 110 for wrong answers and holes. 214 were right, 10 showed a bug and 24 could not tell. The 111 others are two slow ones, and most of those for outages and limits.

| Scripts | Result |
|---|---|
| `durable_switch_loses_keys` | **A regression:** [a short home dropped 30,000 keys](../bugs/fixed/short-home-empties-cache.md), in 3 of 3 runs. One of those had no deploy, and the app was out for 36 s. With and without a deploy it was right at `53947997`, and is at `74437df7` |
| `app_cannot_open_dotenv`, `downloaded_browser_is_dropped`, `printed_lines_miss_the_log`, `python_is_not_found`, `pnpm11_gets_old_node`, `sqlite_in_folder_is_read_only`, `workers_by_node_cores` | Bugs of `53947997` that are **not fixed yet** |
| `busy_stack_pauses` | Requests waited 0.7 to 1.3 s in a stop, where it allows 0.5. None failed. The cores were busy, and it was not repeated |
| `crash_boots_awake` | It reports a boot after a crash, which is within the promises |
| `site_drops_pages_named_env`, `site_downloads_use_up_descriptors`, `site_types_from_node` | Newly outdated: a folder with other files than pages now needs `static`, so their deploys are refused. No twin was run |
| `lost_name_splits_app`, `recover_skips_retired`, `mend_deletes_good_files`, `mremap_fails_after_wake` | [Outdated, as before](all-finds.md#outdated) |
| 11 | Lacked a package, such as nftables, PHP or nginx |
| 4 | No cluster formed. Two were seen to meet taken ports. In a second run three were right, and `folders_dated_1970` was outdated as before |
| `bad_sector_wal_cut`, `wake_after_renewal` | The sector was never read, and the time ran out |

`update_stops_busy_app`, `kernel_patch_boots` and `drained_never_renewed` were right.

## Were tests made weaker?

This is a second reading of the tests, the checker and the fleet's run, from `5689e1c8` to `531f19cd`. None was found that now passes a loss.

**The fleet's audit of each replica** (`stored.go`) cannot pass a lost or doubled acknowledged write. Each replica must have all of the first audit, which the checker has judged, and a new ID may come once.
Among 229,161 randomly made states with a lost, changed or doubled write, it passed none. But it judges the late write less than the checker would:

- A late row may repeat an acknowledged row's count, which is what a second writer leaves.
- A write that only the last replica has passes, since no earlier one is visited again. So does a fenced copy's, if its client never learnt its outcome.
- Any call that was neither acknowledged nor refused counts as open, even a read or a 404.

| Other change | Reading |
|---|---|
| `takeover` waits for the dead node after a reboot beside it | Only in the new `reboot-after-death`, and as the manual says |
| `memory-kept` excuses a boot in any deploy that failed beside any fault | Wider than its reason, a lost caller. It came after `1bb02dc5`, which passed without it |
| `moves` excuses one refusal between unlike platforms | As the manual says |
| The fleet's test expects 3 planted losses, not 4 | A machine that loses power now leaves its stacks to another. It still wants 14 stacks passed |
| The cuts of `db upgrade` skip steps | Only for that new verb |
| The tests of spinning and of a prepared node's sleep | They follow changed behaviour. The second is stricter |
