# Testers at `004b184f`

Topic: Tests and measurements. Three testers, all models, showed 17 bugs, and none lost a write from a running cluster. Testers of the fixes then showed 28 more, about half of them the fixes' own.

| Part | Found | Held | Not reached |
|---|---|---|---|
| Core, with a record | 4: a cut move left four voters, a pause dropped a scheduled call, and two slow recoveries from damage | 37,000 calls through 65 faults, with WebSockets, streams, BullMQ and Sidekiq; 60 damaged files; 48 power cuts. [The check of all promises](promises-at-004b184f.md) is apart | Streams over HTTP/2 or TLS |
| Clients and apps | 7: stale caches in builds of Rails, pnpm and cgo, and the wrong Go program going live | 2,600 rounds of sleeps and moves with five languages' pools; heaps of 1 GB; 201 redeploys without a leak | Redis from Java and PHP, real registries |
| The operator's tools | 6: `restore-cluster` took a former cluster's data, and `restore` dropped its own way back | 810 comparisons over random verbs, 119 of them cut; the archive through partitions and power losses | S3, certificates, clock jumps, installing the package |

Of the earlier leads, these did not reproduce: L1 to L4, L6, L8, L10, L16, L19, L21, and the parts of L9 and L23 that were tried. L12 was [a bug](../bugs/fixed/cut-log-looks-whole.md). The others were not tried.

## Against the fixes

| Fixes to | Finds | Of those, new with the fix |
|---|---|---|
| Jobs, schedules and sockets | 6 | Three. A sweep deleted PHP sessions that were in use. One stays: a rule of sidekiq-cron wakes its app after the gem is gone, which is better than jobs that never run |
| Builds, sites and the proxy | 7 | Five, all in detection, whose new rules were mostly taken back |
| The engine | 4 | An alarm for `sigtimedwait` failed other threads' calls, and was undone. A wake of 400 threads in `usleep` takes twice as long |
| Backups, history and the archive | 6 | A dump that gave way to every lock never ended. The others were cases that the fixes had missed |
| The cluster | 3 | Two, both kept: [a hung disk is left later](../bugs/open/upload-pins-hung-home.md), and a takeover from the only holder of the images takes 2 to 4 s more |
| The mends of the first two rows | 2 | Taking rules back opened [two](../bugs/fixed/go-namesakes.md) [bugs](../bugs/fixed/wrapper-hides-mode.md) again in part |

## Leads

- An overload that comes in waves ended with no limit and no answers, also at `62b2aab3`. Its control failed once too, on starved cores. Lifting a limit whose demand has fallen may make it likelier.
- By reading: an app with no workers, whose own timer commits with `synchronous_commit=off` just before a sleep, has those rows in its image but not in that point.
- sidekiq-cron: the days `7-2` get no wake, and `TZ=:Asia/Tokyo` gets one at the wrong hour.
- Two takeovers took 10.1 and 13.2 s, with a slow disk and a cut link among the same three nodes.
- A JDBC app's first deploy timed out once on its request for SSL. `psql` was refused once in an orderly hand-over.
- By reading, `.next/cache` may go stale as Rails' did.
- A shared folder that is away at a wake stays missing until the next sleep. A shared socket whose path has a link is not found.
- A `ws` server in `public` is still published. A new `VOLUME` is not made in a used `/data` if the image has files in it.
- After a local `npm install`, an app with a `Procfile` is no longer built. `deploy` now says so; keeping it built overwrote uploaded programs.
- In a half upgrade, `run` fails on an old home for a static page that kept its folders. A scheduled call that is redirected is reported as failed.
- `nanosleep` can end over 0.25 s late after many sleeps. A throttled crowd's first sleep takes 10 s.
- By reading, a release's files that are dated after 2262 wrap around.
- `restore` fails if `/data` has mode 555. On a full disk, `status --json` can show no lag beside an archive's failure.
- `wake-time` counts a `fill` request's own work as its wake. Nothing checks that `kill-in-transaction` hit its transaction, except its planted fault.
