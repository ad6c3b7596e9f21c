# The promises, checked after the new wake path and life cycle

Topic: Tests and measurements. In 76 minutes of faults, planned steps and an upgrade, `0cdd2975` lost nothing and gave no wrong answer. On an overloaded machine it missed most deadlines, and planned steps refused requests.

The tester is a model that had written none of the code. It extended `tidelab chaos` and made one fix, so those have had no second reader. To repeat it: `make build`, then `scripts/check-promises DIR`.

**The machine** had 32 cores, of which its host took up to half, and other work kept its load at 140 to 240. All nodes' data was on a tmpfs: in ext4 loop devices for faults, and plain otherwise.
Over ten minutes, some task waited for a processor 25 to 57% of the time, and for a disk 9 to 14%. So the misses go with a lack of processors more than of disk. None is excused, and **no run shows the deadlines on a quiet machine**.

## What is promised

| Promise | Checked as | Under faults | In planned steps |
|---|---|---|---|
| An acknowledged write survives, and every later read has it | `durable`, `linearizable`, `file-order`, `backups`; with faults `full-volumes` | Kept | Kept |
| One copy of a database takes writes | `one-writer` | Kept | Kept |
| A request arrives at most once, and never after a refusal | `once`, `refusal` | Kept | Kept |
| None is dropped | `outcomes`, `ends` | **28 had no answer in 45 s**; with those, 1,762 ended late | Kept |
| A refusal comes within 5 s | `refusal-time` | **31 of 21,255 were late**, up to 20.5 s | Kept |
| The cache never goes back | `cache-order` | Kept | Kept |
| Only a fault costs a cache or memory | `cache-kept`, `memory-kept`, `standby` | **2 caches and 1 app's memory** went without one | Kept |
| No image runs twice, and memory and uploads come whole | `images` | Kept | Kept |
| A wake takes 500 ms at p99 | `wake-time` | **108 of 211 were late** | **29 of 167** |
| A stack answers within 10 s | `takeover` | **48 were late**, up to 65 s | **1** |
| Without a fault nothing fails | `undisturbed`, `orders`, `detours` | **1,079 of 89,652 calls** | Kept |
| Nor in a drain or a restart | `planned`, `restarts` | **5,847 of 81,207** | **675 of 228,223 were refused** |
| Deploys, drains, moves and names take effect | `releases`, `drains`, `moves`, `names` | Kept | Kept |
| Schedules and jobs run once, and on time | `schedule-once`, `schedule-kept`, `jobs` | Kept | Kept |
| An idle stack sleeps, and holds no image open | `sleeps`, `let-go` | Kept | Kept |

## The runs

| Run | Seed | Minutes | Steps | Requests | Acknowledged writes |
|---|---|---|---|---|---|
| The checker as it was | 3601 | 12 | 34 faults | 113,936 | 59,121 |
| Faults, on six nodes in three zones | 3602 | 29.5 | 50 faults, 2 floods, 20 drains, 225 deploys | 222,235 | 80,984 |
| Planned steps | 3201 | 30 | 45 restarts, 9 of them after `prepare-reboot`; 26 drains, 187 moves, 286 sleeps, 279 deploys | 218,235 | 98,618 |
| A rolling upgrade from `193cba1` | 1931 | 4.5 | 6 restarts, 3 drains, 39 deploys | 13,374 | 8,038 |

The faults were kills, pauses, cuts, power losses, and slow, full, damaged, wiped and rolled-back disks. Two kills and two pauses of 20 s met a sleep, and a zone lost power twice.
That run ended half a minute early, when `prepare-reboot` failed. In its first 18 minutes it missed 2 takeovers, 5 refusals, 48 ends and 42 wakes.
All else came in the last 12, when the load rose from about 140 to 200; the planned run beside it had most of its refusals then too.

The first run also lost two apps' memory to a drain beside a restart. That and the lost caches are [filed](../bugs/open/starved-hand-over-refuses.md). The 28 requests [had reached their app](../bugs/open/unanswered-in-chaos.md).
The upgrade lost no cache or memory and gave no 502, but 21 calls broke `planned` and 11 of 28 wakes were late.

## Planned steps

There was no 502, and no cache or memory was lost but for the boots that `prepare-reboot` orders. Many of the refusals came after 2.3 s.
A starved entry halves its hold to 2.25 s, and asks only after 2 s whether a hand-over is the cause. A hand-over that has ended by then goes unseen too.

**Asking after 0.5 s was tried, in `638c392f`, and taken out.** The machine was busier by then, and the code had other changes, so these runs condemn it no more than they support it.
But a request that waits for a hand-over can no longer be refused in time, and that promise comes first.

| With the earlier question, on `964d6358` | Result |
|---|---|
| 11.5 minutes of planned steps, seed 3202 | 471 of 81,343 calls broke `planned`, nine with a 502. One cache and one app's memory were lost, and none of 33,960 writes |
| `TestNothingFailsBetweenOrDuringOrderlyRestarts` | It failed, with 138 late refusals of up to 35 s, 339 times 502, and a lost cache. Without the change it passed, though with 342 refusals, and on a plain tmpfs where the first had a shared loop device |


The [502 of a static site](../bugs/fixed/stopping-home-drops-request.md) did not show at 40 requests a second. A test with 16 busy clients showed it in 4 of 4 runs, and it is fixed.

## What the checker had missed

| It | Now |
|---|---|
| Excused every refusal in a drain or a restart, and all that a stopping node's own proxy had taken | `planned` |
| Excused any silence of a node that had been paused | `ends` |
| Read `/data` only at the end | `file-order` |
| Ignored a 404 at a name that had just been given out | `names` counts it |
| Sent no slow request, upload, long WebSocket or job, and had no static site | `--varied`, `jobs` |
| Aimed nothing at a sleep or a zone, and knew no overload, reboot or upgrade | Seven more kinds of fault, `--zones`, `--upgrade-from` |
| Did not say how busy the machine was | Each miss names its worst second |

Two rules were wrong, and the figures above are without them. A node that took over 2 s to listen after its start counted as dropping the connections that the kernel refused: 112 cases.
And the first `planned` wanted a WebSocket to outlive the node that it had entered by, which the manual does not promise: one case.

**It can fail.** Seven faults were planted in copies of the upgrade's record, and each was reported under its promise: a lost row, a stale read, an old cache value, a doubled append, a refused one that took effect, a shortened file and a boot.
Unit tests plant each new kind of violation. Of the four builds that lack a guard, three were caught in time. The test of `spend` ran out of time twice. It needs a wake from an image between two kills, which this machine seldom managed:
of two runs by hand, one had no such wake, and the other had two and was caught.

## Earlier releases

On one node, an app that slept under `8e5cc0a` or `c14f7b6` woke from its image under `0cdd2975`, with its memory, cache, rows and file. The tests that start `5369cf9` and `193cba1` pass.
The rolling upgrades from `8e5cc0a` and `c14f7b6` **failed, twice each**: a request was refused at the first stop, while every node still ran the earlier release. So mixed clusters with those two were not checked.

## The earlier finds

Two at a time, 129 of 230 scripts gave a verdict before the time was up, and 125 were right. Those of storage, apps, tenants and outside, most of cluster's, and the three slow ones did not run.

| Not right | Why |
|---|---|
| `reset_socket_fails_restart`, `mremap_fails_after_wake` | Outdated, [as before](earlier-finds.md#outdated) |
| proxy's `load` | 5 of 1,541 requests were refused beside moves, in a minute in which both long runs refused some too. It was not repeated |
| `wake_not_taken_back` | **It shows its bug again**, twice in two runs, and is right at `193cba1`. By reading, that is the price of `4fe5d76e`: a wake stands if the app is put to sleep just after it woke. It costs one needless wake |

| Outdated script | Is its replacement as strict? By reading |
|---|---|
| `mend_deletes_good_files` | Yes for the loss: it tries each count of free descriptors from 0 to 11, where the script needed a race. It has no real node |
| `folders_dated_1970` | For the cause: folders keep their dates. No test deploys a second release under Bootsnap |
| `mremap_fails_after_wake` | Stricter: three layouts, and a clean stop does not pass |
| `wake_rings_only_once` | The script itself was right this time, so keep it. Its tests show that a wake which has passed is sealed with a new time, but none moves the stack and sees the job run |
| `reset_socket_fails_restart` | **No.** The script wants memory and cache, and the test wants a boot and the cache. The promise was narrowed by [a decision](../bugs/fixed/reset-socket-fails-save.md) |

## The simulation

Only 1,400 of the 10,000 seeds ran, as each 250 took up to five minutes. All passed: 600 of `TestPlannedSteps`, 300 under faults and 500 of `TestLifeCycle`, each from seed 100001.

## Not checked

Rewinds and forks, which `0cdd2975` lacks; the script's faults now rewind too, which has not been run. Under load: HTTP/2 and TLS, tokens, restores, builds, renewals, `recover`, durable caches, real job queues, clock jumps and large, paged heaps.
A zone that stays away until repair begins. A backup's `/data`. The commands of `193cba1`'s manual, a fresh clone, the package, `make test-long` and `make fuzz`. The script has run only in part: the other runs used the same commands by hand.
Any planned step on any node extends a job's limit, so `jobs` is lax in the planned run.
