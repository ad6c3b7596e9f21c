# Planned steps, forks and the simulation, checked again

Topic: Tests and measurements. In 21 minutes of planned steps on an overloaded machine no write was lost and no answer was wrong, but every run refused requests and one lost caches. Also why `test/chaos` runs two clusters at a time.

The tester is a model. Other work kept the load at 140 to 460 on 32 cores, so **no run here shows that a quiet machine refuses nothing**. The command was `SEED=… DURATION=… scripts/check-promises DIR planned`, on a tmpfs.

| Seed | Near commit | Minutes | Restarts, drains | Acknowledged writes, all kept | Calls that broke `planned` | 502 | Caches lost |
|---|---|---|---|---|---|---|---|
| 3211 | `ab82834d` | 5 | 11, 7 | 17,783 | 5 of 40,794 | 0 | 0 |
| 3212 | `7ea20ded` | 8 | 15, 8 | 24,842 | 1,692 of 58,625 | 168 | 9 |
| 3213 | `1ddea8bd` | 8 | 15, 6 | 24,900 | 711 of 57,556 | 0 | 0 |

The last two also missed `takeover`, `refusal-time` and `wake-time`. Seed 3212 broke `undisturbed` and `restarts` too, and lost five apps' memory.
Three minutes of the `faults` part, seed 3611, now with rewinds and forks, kept `points` through 7 rewinds and 8 forks. It missed only one refusal's time and two wakes'.

## Starvation or bug?

The failures came in 16 bursts. Most hit several stacks at once, while tasks waited for a processor over half of the time. Of the three that were traced, one met a sleep that took 4.8 s to cancel,
one a wake whose sandboxes took up to 3.9 s to make, and one a boot of 4.4 s that `prepare-reboot` had ordered. The others were not traced, nor were the lost caches. By the logs, homes had lost touch with their replicas: [a known bug](../bugs/open/starved-node-boots.md).

**A wrong guess:** "connect to app: i/o timeout" looked like a dial to a frozen app. Those requests had used up nearly all of their 4.5 s before the dial.

| Found, and not for want of processors | |
|---|---|
| `wake-time` counted the seconds that a slow request asks its app to take, so a wake of 77 ms was reported as 1.9 s. [The earlier check's](mid-round-check.md) late wakes may include such | Fixed |
| After a fresh `make build`, a run needed a module once it had left the network | Fixed |
| [An overlay that could not be kept](../bugs/fixed/second-cell-loses-overlay.md) | Fixed |
| The API logged "superfluous response.WriteHeader" four times in one burst | Not traced |

## The chaos tests can swamp their own disk

Beside other work, five of the six clusters of `test/chaos` failed, with stalls of 20 to 50 s. So did two runs of one of them, the second on a disk in memory. That one wrote 10.6 GB in 90 s, by its loop device's count.
The machine's disk was busy for three quarters of the time at about 550 MB/s, so six at once would need all of it. We suspected that history had added to the writes. It has not: they are the fills'.

| 30 s on three nodes, one run each | Written |
|---|---|
| No fill | 1.1 GB |
| Two fills | 4.3 GB |
| Two fills, at `193cba1` | 4.6 GB |

| Option | Verdict |
|---|---|
| Fewer fills | It changes the load |
| A tmpfs | Syncs would take no time, so fewer faults would strike inside one |
| Two clusters at a time | Chosen. Each test is as it was. What it gains on a quiet machine is not measured |

## `test/faults` on that machine

Five tests failed, and each passed in one later run at a load of about 180. Only the first has a fix.

| Tests | Cause |
|---|---|
| `TestTakeoverWithALaggingFollower` | The harness waited one second for the output of a verb that had succeeded |
| `TestDoubleActivation`, `TestKillAfterARequestRacedTheSeal` | A process did not stop within 2 s, which fails an ordered sleep |
| `TestLateImageDamageIsHealedFromTheStandby` | The home lost touch with both other replicas |
| `TestAWholeLoadThatMeetsDamageWithoutAStandbyCostsNoBoot` | Its first deploy took over a minute, while other clusters stalled too |

`TestThrottledDiskOnTheHome` took 9.8 s of its 10, and in another run 5.4 s, of which the home waits 4 on purpose. `TestSlowDiskOnTheHome` took 6.8 s, and `TestReadsThatHangOnTheHome` 5.8 and 6.2 s.

## The simulation

All 10,000 seeds passed at `ab82834d`, at the first try: 4,000 of `TestPlannedSteps`, 2,000 of `TestPlannedStepsUnderFaults` and 4,000 of `TestLifeCycle`, each from seed 200001.
They ran in batches of 250, in the ordinary build with one thread. None was replayed.
