# `fleet-share` on 48 machines: seven late wakes, where six may be

Topic: Tests and measurements. 1,200 wakes had a p99 of 439 ms, and 7 missed 500 ms, so the target is missed by one. Five of the seven were first wakes after a deploy, on two busy hosts each.

**The question** is [the seventh](fleet-share-on-machines.md#the-questions): with the working set carried over a boot, and faults that pass copies and interrupts, do at most 6 of 1,200 wakes miss?

One run of `67b46f6b`, by `scripts/fleet-share` with `--rounds 5 --seed 720201` and the true sizes and timers. Two of five rounds follow a boot, so it is harder than the standard form. It took 50 minutes, or 320 core-hours.
The machines were virtual, on shared hosts: 8 cores, 31 GiB, Linux 7.3, disks of 1.8 to 5.0 GB/s with 54 µs for 4 KiB, and a round trip of 1.6 ms. Of 52, two with an earlier kernel and the last two were left out before the run. None was dropped after it began.
No answer was wrong, and the audit found every row.

**It is no pair with the earlier runs.** A machine had 7 s of steal in a round at the median, and up to 247, where [the last run](fleet-share-of-d6f80b0b.md) had 27. No change was switched on and off within it. So a part of the gain is the hosts'.

## The result

| In ms | Count | p50, p90 | Slowest | Over 500 | At `d6f80b0b`: p50, p90; over 500 |
|---|---|---|---|---|---|
| **Wakes** | 1,200 | 139, 236 | 1,110 | **7** | 172, 359; 14 of 350 |
| … after the deploy | 240 | 171, 331 | 1,110 | 5 | 193, 396; 3 of 70 |
| … after a renewal | 240 | 143, 232 | 523 | 1 | 251, 504; 9 of 70 |
| … after an earlier wake | 720 | 127 to 133 by round | 586 | 1 | 119 to 162; 2 of 210 |
| … six requests at once | 360 | 197, 300 | 1,110 | 4 | 249, 428; 9 of 105 |
| Next requests | 48,008 | 28, 57; p99 147 | 1,110 | None failed | 34, 85 |
| Awake stacks, during the rounds | 403,477 | 18, 39; p99 121 | 1,221 | None failed | 21, 57 |
| Wakes with a node silent | 240 | 133, 203 | 364 | 0 | 172, 308; 2 of 70 |

Six requests at once took 277 at the median after the deploy, 191 after a renewal and 179 after a wake. The aim for a calm host was 160.

| Steal of the node that ran it, during the wake | Wakes | p50 | Over 500 | At `d6f80b0b`: p50; over 500 |
|---|---|---|---|---|
| Under 0.25 | 1,128 | 131 to 159 | 2 | 138 to 160; 0 of 261 |
| 0.25 to 0.5 | 39 | 159 | 0 | 209; 1 of 36 |
| 0.5 to 1 | 20 | 239 | 1 | 267; 5 of 30 |
| More | 13 | 331 to 551 | 4 | 371 to 656; 8 of 23 |

So on calm hosts the median has hardly moved, and the clear gain is the wake after a renewal.

## Where the time goes

| ms | p50 | p90 | Mean of the slowest 1% |
|---|---|---|---|
| The way to the home, and the claim | 11 | 32 | 70 |
| The rebuild | 9 | 20 | 38 |
| The working sets | 15 | 27 | 55 |
| Servers, and due timers | 6 | 26 | 34 |
| The app's faults | 41 | 99 | 251 |
| The servers' faults | 4 | 15 | 38 |
| Running | 33 | 77 | 99 |
| **The wake** | 138 | 234 | 585 |

The limit is the same requests awake, TLS, the bytes at the disk's bandwidth, and the faults in a row at its latency. One request takes 2.5 times its 49 ms, and six take 1.9 times their 102.
During the quickest 90% the machine's cores computed for 26% of the time, waited for the host for 2%, and for the disk for 3%. During the slowest 1% that was 29%, 34% and 8%.

## Why the last were last

| Wait | Kind | Steal before: where it ran; the other two replicas | Its largest part |
|---|---|---|---|
| 1,110 | After the deploy, six | 4.6; 4.0, **0.2** | The app's faults, 838 |
| 701 | The same | 1.8; 4.0, 4.4 | Running, 226 |
| 626 | After the deploy, one | 4.2; 4.8, **0.2** | Running, 181 |
| 586 | After a wake, six | 0.3; 0.3, 0.2 | The app's faults, 208, and running |
| 573 | After the deploy, six | 0.7; 2.2, **0.0** | The app's faults, 438 |
| 551 | After the deploy, one | 3.9; 3.3, 1.0 | The servers' faults, 153 |
| 523 | After a renewal, one | 0.0; 0.1, 0.5 | The working sets, 352; not traced |

**What stands in the way** is a first wake after a deploy on hosts that take two thirds of the time or more. It is a chain of about 1,300 reads on routes that no boot has seen, and the other holder was no better.
Three of those five had a calm third replica. So [a third copy](../design/third-copy.md) for deploys alone is the next thing to try.

## Between the rounds

**Six awake stacks left one machine, and 82 of their requests got 502.** Nine more were refused, and 100 met the boots, which ended within 5.9 s. That machine's disk had stood still for 5 s, in which it moved 13 MB. The stacks left after 4 s, as they are meant to.
The stall came straight after the node had moved 5 GB in 10 s, for its sleepers' first saves and copies. The last run's one stall also followed such a burst. So our own writes may bring a host to throttle the disk; the other 47 machines wrote as much, and did not stall.

The logs also have 43 copies of a replica that were tried again. The one that we read was refused, since "the node is not a member". That was not looked into.
