# Sleeping through noise

Topic: Speed under load. A wake that served only probes, crawlers or monitors ends after a hundredth of the idle time, and teaches nothing about the next visitor. Stands: yes.

**Problem.** By arithmetic, 12 stray requests an hour keep an app awake 63% of the time at the default five minutes, and a monitor all of it.

## Who is noise

| Way | Verdict |
|---|---|
| A short idle time for all | Cuts off visitors' timers, and saves and wakes an app between two clicks. Not built |
| Answer known probes without the app | The platform would make up answers, and a mistake would refuse a client. Only by the owner's rule |
| Learn each app's periodic callers | A webhook or a cron service looks the same, and it needs state that outlives sleeps and moves. Not built |
| A published list of crawlers | Such lists have HTTP libraries in them, which here must count as visitors. Not tried |
| **The request's header, and the app's status** | Chosen. A mistake costs one more wake, or five minutes awake |

The lists are model-written, from no real traffic. A scanner that copies a browser's header and asks for `/` is a visitor, and one of those an hour keeps an app awake 8% of the time.
The look at the header is on the wake's path, at the entry and at the home: 35 ns for a browser, 1.1 µs for a plain client and 4 µs at most. It must come first, since a booted part's surveys begin before the request.

The verdict comes with the response, but the ask that wakes a stack is a visit of its own. So that one counts as noise if its request may be, and the request then decides.

## What a short cycle must not spoil

| What | How it would have | Now |
|---|---|---|
| The working set | Each wake holds some pages back on trial, and drops those that it does not touch | Such a wake changes only the pages that its like have listed. Freezing all would have left each of them the same faults |
| The parts that are rebuilt ahead | The seal names those that ran, so one 404 would have put the database after the app | It adds to the list, and keeps the larger promise of memory and the count of wakes |
| The first working set | A crawler's request would replace the guess | Robots are not surveyed. A plain client's 404 still is, as its status comes too late |
| The rest after a boot | V8's first collection would fall into the next wake | It is kept. And noise no longer turns a renewal's minute into five |
| Points | Thinning prefers neither, so a visitor's last state gives way to a monitor's | They have a cause of their own, fill only gaps, and go first. Making none would have left those writes out of the archive |
| The standby's copy | Leaving it out halves the bytes, but the claim has spent the old one | It is sent as ever |
| Work | A job with pauses would get 3 s, and then a look every 30 | Work that is seen makes the noise a visitor. A bare timer cannot be seen, and goes on at the next wake |

A monitor that calls every 10 s would have cost 8,640 cycles a day. So after two sleeps of under 20 s the stack stays awake until the noise pauses. One short sleep is not enough: at 12 an hour, 8% of the gaps are that short.
There is no switch. The time is a hundredth of `--idle`, so an owner who gives hours gets an app that a monitor keeps awake.

## Rules

`--refuse` is looked at where a request already reads the release to see whether it is a site. A second replica confirms a refusal, as for the health path, so the log is not loaded and nothing is written but the request's line.

## Measured

`tidelab bench noise`, with Node, Python and Go on three nodes, on four shared cores of a busy machine. The first run had 9 stacks with heaps of 64 MB, and 28, 36 and 36 requests. Two short ones had 6 of 128 MB and 9 of 16, with at most 9 requests of a kind.

| | Awake, % | … in the short runs | MB written a request, on all nodes | In a year |
|---|---|---|---|---|
| 12 probes and crawls an hour | 1.6, and 4.0 for the worst app | 1.3, 0.8 | 5.3; 7.4, 6.1 | 0.5 to 0.8 TB |
| A monitor each minute | 6.7 | 7.2, 7.0 | 4.2; 7.0, 6.2 | 2.1 to 3.6 TB |
| A page that writes a row, each minute | 6.8 | 8.3, 6.7 | 7.9; 6.4, 7.6 | 3.3 to 4.0 TB |

The bounds of 3% and 15% hold, and the goals of 1% and 5% do not. The worst app probably had a request during a save, after which the next try is 30 s later. No request failed. `53947997` was not run.

A visitor's wake after the first run's noise had 44 faults on the disk and read 18.4 MB, against 48 and 17.3 before it. It took 71 ms against 48, and in the short runs 394 against 572 and 118 against 184, which says more of the machine's load.
In a model of a process that gets 1,000 wakes of noise, the visitor's pages all stay. The guards were not measured one by one.

**The cycle is [not cheaper](../bugs/fixed/short-cycle-writes-much.md) than any other.** It took 0.65 s of CPU on all nodes, in the last run alone. Nearly all of its bytes are the pages that changed and the manifests, on the home and again on the standby.

| Idea | Why not |
|---|---|
| Keep the old image if noise changed no file | It would run twice, and repeat its random numbers |
| Rebuild only the app for a robot | A client that is taken for one would wait longer |
| Manifests as changes to the last | A new format on the wake's path. It is the next thing to try |

**Wrong guess.** The scenario first reported negative CPU: it took the driver's time off a meter that had left it out already.

## The rules in detail

| A request | Is |
|---|---|
| With `Cookie`, `Authorization`, `X-Api-Key`, `Origin`, `Upgrade` or `Sec-Fetch-Dest`, or answered with 202, a stream or not at all | A visitor's, whatever else holds |
| A `GET` or `HEAD` from a known crawler or scanner, from a known monitor if it has no query, or for a path such as `/.env`: [the lists](../../internal/stack/noise/noise.go) | Noise |
| A `GET /` that claims to be a browser's, and has no `Accept-Language` | Noise |
| A `GET` or `HEAD` without `Referer`, or a `POST` to such a path, that gets 404 or 410 | Noise |
| Any other | A visitor's |

If the app is then found at work, it gets its whole idle time. Work that only waits on a timer goes on at the next wake: answer 202, or [hold sleep off](../../docs/sleep.md#holding-sleep-off-and-asking-for-a-wake). An app that has just booted rests for a minute first.
After two sleeps of under 20 s in a row, it stays awake until the noise pauses for that long. Noise is no use of the app in `ls`, and changes neither what a visitor's wake reads nor which of [its points](../../docs/history.md#which-points-there-are) are kept.
