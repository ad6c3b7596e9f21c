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

