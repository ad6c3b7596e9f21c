# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry's figures and
paths are those of its day. [The manual](../README.md#manual) describes the product as it is.

## Saving and waking processes

| Entry | Decision | Stands? |
|---|---|---|
| [engine](engine.md) | Our own engine instead of CRIU; processes rebuild themselves without ptrace | Yes |
| [descriptors](descriptors.md) | The tenant reopens its own files, from tables of system calls | Yes |
| [links](links.md) | Loopback connections are saved beside the images, and made again in pairs | Yes |
| [mappings](mappings.md) | V8's thousands of mappings come back as one | Yes |
| [noticing](noticing.md) | The monotonic clock skips a sleep; `/data` keeps its device number | Yes |
| [sandbox](sandbox.md) | Sandboxes are made ahead of time | Yes |
| [services](services.md) | PostgreSQL keeps its defaults, new databases are copies, and work is watched from outside | Yes |
| [background-work](background-work.md) | Workers run in the app's part; the node reads their queues before a sleep | Yes |
| [updates](updates.md) | Nodes keep the libraries that images map, and renew stacks in the background | Yes |
| [outbound](outbound.md) | Outbound connections are steered to the node, so that they pass the gate | Yes |

## Memory

| Entry | Decision | Stands? |
|---|---|---|
| [paging](paging.md) | Images are paged in through userfaultfd, not mapped | Yes; following-memory replaced most held calls |
| [following-memory](following-memory.md) | Markers in the page tables follow forks and moves | Yes |
| [paging-policy](paging-policy.md) | One rule for what a fault reads, one chance for each page, tried on traces | Yes; real wakes have not shown the replay's gain |
| [fault-priority](fault-priority.md) | One pool of real-time threads serves faults, within a budget | Yes |
| [working-set](working-set.md) | Tiers of pages, and rules for reading around | No: paging-policy replaced them |
| [broad-working-sets](broad-working-sets.md) | Guess whole processes for apps like Redmine, and load one worker first | Only those two rules |
| [first-wake](first-wake.md) | Surveys learn a working set before the first sleep | Yes; paging-policy weighs them |
| [image-format](image-format.md) | Raw, checksummed layers; content apart from placement | Yes, but for S2 and the rewritten hot file |
| [page-codec](page-codec.md) | Working sets are packed word by word | Yes |
| [sleep](sleep.md) | The working set is a base and a delta; unchanged pages are not stored again | Yes |

## Speed under load

| Entry | Decision | Stands? |
|---|---|---|
| [scheduling](scheduling.md) | One estimate for each resource, and one rule for moving a stack | Yes |
| [pacing](pacing.md) | Two queues for the disk; requests are held at the door | Those two; scheduling replaced its rules for moving |
| [storm](storm.md) | A shelf for reads on a guess; wakes are offered to standbys | The ideas; paging-policy and scheduling replaced the rules |
| [slow-home](slow-home.md) | A claim that times out is withdrawn; a slow disk gives its stacks up | Withdrawals; scheduling replaced the detectors |
| [starvation](starvation.md) | Any message shows that a node lives; a starved one refuses early | Yes; some refusals are still late |
| [wake-cpu](wake-cpu.md) | Where a wake's processor time went, and the first cuts | Yes; cycle-overhead has newer figures |
| [cycle-overhead](cycle-overhead.md) | Cuts in what a wake and a sleep cost beside their pages | Yes |
| [wake-roofline](wake-roofline.md) | The limits of a wake beside what was reached, and why the waits did not follow | Yes; it lists what to try next |
| [hello](hello.md) | Reading starts at the TLS hello | Yes; no gain has been shown |

## Data and ownership

| Entry | Decision | Stands? |
|---|---|---|
| [ownership](ownership.md) | Owner, writes and images are records in one log, with no lease | Yes |
| [gate](gate.md) | A lone request's round of confirmation overlaps with its handler | Yes |
| [log-per-stack](log-per-stack.md) | One dormant Raft group for each stack; a rested leader resumes its term | Yes |
| [log-storage](log-storage.md) | One file for each log, which tells a torn write from damage | Yes |
| [catching-up](catching-up.md) | A replica that is behind fetches what has changed | Yes |
| [volume](volume.md) | Replication below the program, in a copy-on-write file behind FUSE | Yes |
| [standby](standby.md) | Images are copied to one more replica by default | Yes; sleep has made that cheaper |
| [backups](backups.md) | A backup is of one instant; a restore builds beside the old data | Yes |
| [releases](releases.md) | A release is one archive, named by its digest | Yes |
| [rollback](rollback.md) | Founding needs every seed; a counter catches old disks | Yes |
| [recovery](recovery.md) | Going on from the last copy takes an operator's order | Yes |

## The cluster and its front

| Entry | Decision | Stands? |
|---|---|---|
| [membership](membership.md) | Gossip on a ring, instead of memberlist | Yes |
| [peer](peer.md) | Nodes dial each other on demand, and a stream is its own connection | Yes |
| [directory](directory.md) | Names live in 64 Raft shards | Yes |
| [placement](placement.md) | A random node places a stack among its neighbours | Yes |
| [proxy](proxy.md) | Our own HTTP client, so that a request is sent once | Yes |
| [requests](requests.md) | What health checks, deploys, stops and half-closes mean | Yes |
| [status](status.md) | A failure is kept in the seal; a wake ends at its first answer | Yes |

## Tests and measurements

| Entry | Decision | Stands? |
|---|---|---|
| [benchmark](benchmark.md) | A benchmark that checks every answer, and that each stack really sleeps | Yes |
| [checker](checker.md) | Clients' histories are judged against each promise | Yes |
| [fault-tests](fault-tests.md) | Real nodes are stopped at named steps | Yes; scheduling replaced its rules for slow homes |
| [fleet-runs](fleet-runs.md) | Many machines play one timetable; the earlier large runs | Yes |
| [review](review.md) | The code is read against what it relies on | A record |
| [promises-settled](promises-settled.md) | Where the manual contradicted itself, or promised less than was asked: what is fixed, what is a known issue, and what is a limit | Yes |
| [stock-debian](stock-debian.md) | What broke on Debian 13 | A record |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The fixes since `5369cf9` are kept at their cost, which is timed against that release | Yes |
| [long-check](long-check.md) | Thirty minutes of faults under an outside checker lost nothing, and found one cause of boots | Yes |
| [figures-before-the-policy](figures-before-the-policy.md) | The manual's figures up to `c14f7b6`, with CRIU's | A record |
| [earlier-figures](earlier-figures.md) | Measurements of code that has since changed | A record |
| [unreleased-work](unreleased-work.md) | What the fixes, features and tuning of `fc0d8ab` taught | A record; it was not released |

## Bugs

One entry for each cause, worst first. Rank A is lost data; B is wrong answers, holes between tenants and crashes of a node; C is outages, delays and lost work.
A "known bug" with a number was on record before testers went through `5369cf9`. An open bug's scripts are in [test/known](../test/known), and a fix replaces them with a Go test.

| Entry | Rank | Bug | Status |
|---|---|---|---|
| [failed-read-cuts-wal](bug-failed-read-cuts-wal.md) | A1 | One damaged sector on one disk made PostgreSQL cut its WAL on all three replicas | Fixed |
| [sqlite-device-number](bug-sqlite-device-number.md) | A2 | SQLite in `/data` was corrupted by two sleeps, because the volume's device number changed | Fixed |
| [dots-destroy-app](bug-dots-destroy-app.md) | A3 | `tidewell domains remove shop ..` destroyed the app, and exited with 0 | Fixed |
| [backup-beside-rename](bug-backup-beside-rename.md) | A4 | A backup beside a rename said "saved" with data of no one moment | Fixed |
| [backup-lacks-data](bug-backup-lacks-data.md) | A4 | A backup said "saved" with an empty table, an empty dump or half of `/data` | Fixed |
| [commit-covers-too-little](bug-commit-covers-too-little.md) | A5 | A default SQLite commit, or a write before another file's `fsync`, was rolled back when the home died | Fixed |
| [sync-cut-short](bug-sync-cut-short.md) | A5 | A signal could end `sync()` before it had done anything, and C's `sync` does not say so | Fixed |
| [name-reaches-old-stack](bug-name-reaches-old-stack.md) | A6 | Two databases could take writes under one name, and a name's next owner could read the last one's data | Fixed |
| [moved-domain](bug-moved-domain.md) | A7 | Requests for a domain that had moved, and their writes, went to its former app | Fixed |
| [restore-excludes-nobody](bug-restore-excludes-nobody.md) | A8 | A restore killed the app for good, lost files or later commits, or took effect after it had failed | Fixed |
| [cut-diff-splits-volumes](bug-cut-diff-splits-volumes.md) | A9 | After a catch-up was cut, `recover` gave a new `/data` with an old database, and lost later writes | Fixed |
| [drain-loses-release](bug-drain-loses-release.md) | A9 | Drains that succeeded, or repairs in a row, could leave no replica with an app's code | Fixed |
| [drain-of-down-node](bug-drain-of-down-node.md) | A9 | `drain` said that a down node "holds nothing" while it held the only copies of acknowledged rows | Fixed |
| [drains-at-once](bug-drains-at-once.md) | A9 | Drains that started together all passed the check for three other nodes, and new apps got one copy | Fixed |
| [stale-replica](bug-stale-replica.md) | A9 | A replica that was replaced while its node was away stayed for ever, blocked that node's drain, and could be chosen by `recover` | Fixed |
| [cloned-node](bug-cloned-node.md) | A10 | Two running copies of one disk both voted | Fixed |
| [last-write-damaged](bug-last-write-damaged.md) | A10 | Damage to a log's last write and to its echo read as a torn write, and the replica still voted | Fixed |
| [missing-row-in-fleet-run](bug-missing-row-in-fleet-run.md) | A10 | In the run on 827 machines one stack lacked a seeded row, and three never answered after machines were destroyed | Open |
| [nothing-scrubs](bug-nothing-scrubs.md) | A10 | Damage to blocks that no program reads could add up unseen, until no replica had a good copy | Fixed |
| [old-disk-picks-witnesses](bug-old-disk-picks-witnesses.md) | A10 | A node on an old disk, or without its list of nodes, vouched for itself | Fixed |
| [second-cluster](bug-second-cluster.md) | A10 | A first node that was drained, wiped and started again founded a second cluster | Fixed |
| [unseen-rollback](bug-unseen-rollback.md) | A10 | A node that is put back to a snapshot of its whole disk can lose acknowledged writes, if the only neighbour that knows better is down | Partly fixed |
| [upload-outlives-request](bug-upload-outlives-request.md) | A11 | An upload that was answered 202 was cut, a broken one looked whole, and an upgraded connection lost its end | Fixed |
| [deploy-loses-job](bug-deploy-loses-job.md) | A12 | A deploy or restart lost a running Sidekiq job | Fixed |
| [files-change-in-sleep](bug-files-change-in-sleep.md) | A13 | After a sleep, stores into a mapping went to another file, and a nameless file of `/data` had become memory | Fixed |
| [backup-does-not-restore](bug-backup-does-not-restore.md) | A14 | A backup that was "saved" did not restore | Fixed |
| [backup-follows-app-settings](bug-backup-follows-app-settings.md) | A14 | A backup that was "saved" restored other characters, other generated values or an unfilled view | Fixed |
| [damage-never-rechecked](bug-damage-never-rechecked.md) | A | Replicas that had all been marked as damaged stayed so for good, though their data was whole | Fixed |
| [destroy-not-fenced](bug-destroy-not-fenced.md) | A | A node that had been paused or cut off could delete a live app from every replica | Fixed |
| [earlier-release-starts](bug-earlier-release-starts.md) | A | An earlier release started on a folder that a later one had written | Fixed |
| [heartbeat-wait-harms-sleep](bug-heartbeat-wait-harms-sleep.md) | A | The wait for Sidekiq's heartbeat lost wakes, froze work, and made a stopping node lose caches | Fixed |
| [waiting-neighbour-is-silent](bug-waiting-neighbour-is-silent.md) | A | A first node on an empty or old disk started alone although a former neighbour was running | Fixed |
| [shared-app-connections](bug-shared-app-connections.md) | B1 | One user got another's answer, or ran with another's cookie, over a kept connection to the app | Fixed |
| [backup-beside-freeze](bug-backup-beside-freeze.md) | B2 | A backup of `/data` that met a drain or a stop crashed the node | Fixed |
| [cache-reply-kills-node](bug-cache-reply-kills-node.md) | B2 | One odd reply on an app's cache port crashed its node, and then each node that took the app over | Fixed |
| [upgrade-with-body](bug-upgrade-with-body.md) | B2 | Any client could crash a node by asking for an upgrade while its body was still coming | Fixed |
| [call-outlives-token](bug-call-outlives-token.md) | B3 | A token went on working after it was revoked, in calls that it had already begun | Fixed |
| [files-by-digest](bug-files-by-digest.md) | B3 | A token for one app could read another app's files by naming their digest | Fixed |
| [revoked-token-returns](bug-revoked-token-returns.md) | B3 | A revoked token could come back, by a late copy of its creation or with a recovered shard | Fixed |
| [header-spellings](bug-header-spellings.md) | B4 | A client could forge the platform's headers by writing them with dots | Fixed |
| [ports-on-other-addresses](bug-ports-on-other-addresses.md) | B4 | An app could reach a node's API and peer ports at an address that the node does not advertise | Fixed |
| [fork-beside-mremap](bug-fork-beside-mremap.md) | B5 | After a wake, a child that was forked while another thread was in `mremap` could find that range empty | Fixed |
| [freeze-skips-bytes](bug-freeze-skips-bytes.md) | B5 | A blocked write that was frozen again just after a thaw or a wake could skip some of its bytes, and report them as written | Fixed |
| [pager-follows-spawned-child](bug-pager-follows-spawned-child.md) | B5 | After a wake, threads that call `mremap` while another starts a child can find zeros or another buffer's content | Fixed |
| [same-size-and-time](bug-same-size-and-time.md) | B5 | A mapped file that is replaced during a sleep by one of equal size and modification time is taken for the old one | Fixed |
| [cut-response-looks-whole](bug-cut-response-looks-whole.md) | B6 | A response that was broken off reached the client as a complete one | Fixed |
| [last-words-lost](bug-last-words-lost.md) | B6 | A slow reader that still sent lost what its peer had sent before closing | Fixed |
| [unread-form-cuts-response](bug-unread-form-cuts-response.md) | B6 | A long response was cut when the app had not read a form of 8 to 32 KB | Fixed |
| [redis-older-snapshot](bug-redis-older-snapshot.md) | B7 | A clean stop could take an older Redis snapshot for the final one | Fixed |
| [server-sleeps-beside-client](bug-server-sleeps-beside-client.md) | B7 | Redis or PostgreSQL can stay asleep while the app runs, so expired values are served, closed sessions keep locks, replies hang, and jobs run twice or never | Fixed |
| [tunnel-waits-for-sleeping-app](bug-tunnel-waits-for-sleeping-app.md) | B7 | `tidewell psql` waits without end for a lock that the sleeping app holds | Fixed |
| [generated-behind-row-security](bug-generated-behind-row-security.md) | B8 | With forced row security, a backup was saved whose restore changed a generated column | Fixed |
| [restore-changes-answers](bug-restore-changes-answers.md) | B8 | After a restore, views, checks and indexes gave other answers | Fixed |
| [restore-guesses-operator](bug-restore-guesses-operator.md) | B8 | A restore picked another `=` for `JOIN ... USING` and the like, and filled a materialized view too early | Fixed |
| [restore-misses-caught-read](bug-restore-misses-caught-read.md) | B8 | A restored materialized view held its function's fallback, if the error came from a lookup in another view | Fixed |
| [restore-moves-check](bug-restore-moves-check.md) | B8 | A restore moved the time in a `CHECK` by three and a half hours | Fixed |
| [closed-connection-bytes](bug-closed-connection-bytes.md) | B9 | A loopback connection whose far end had closed lost bytes and its port numbers over a sleep | Fixed |
| [connect-repeated](bug-connect-repeated.md) | B9 | A blocking `connect` that a sleep interrupts fails with `EISCONN` after the wake | Fixed |
| [data-listing-offsets](bug-data-listing-offsets.md) | B9 | A walk of a folder in `/data` skipped or repeated names across a sleep | Fixed |
| [fifo-hang-up](bug-fifo-hang-up.md) | B9 | A named pipe that has had no writer yet reads end of file after a wake | Fixed |
| [held-calls-interrupted](bug-held-calls-interrupted.md) | B9 | After a wake, a signal can make a few rare memory calls, such as `mremap` with `MREMAP_DONTUNMAP`, fail with `EINTR` | Partly fixed |
| [ignored-signal-interrupts](bug-ignored-signal-interrupts.md) | B9 | A signal that an app ignores, such as `SIGCHLD`, could end its `epoll_wait` or cut its write short if it came around a sleep | Fixed |
| [interrupted-calls](bug-interrupted-calls.md) | B9 | A sleep or a survey makes an `epoll_wait` with a timeout fail with `EINTR` | Partly fixed |
| [short-transfers](bug-short-transfers.md) | B9 | A sleep can cut short a few rare blocking calls that are half-way: a `MSG_WAITALL` `recvmsg` that takes control messages, `recvmmsg`, and `sendmmsg` on a stream | Partly fixed |
| [tmp-listing-offsets](bug-tmp-listing-offsets.md) | B9 | A listing of a folder in `/tmp` that is open across a sleep skips and repeats names | Fixed |
| [child-start-time](bug-child-start-time.md) | B10 | After a wake, `/proc` shows new start times to an app that uses neither Java nor psutil, so code that knows a process by that time takes it for another | Partly fixed |
| [clock-runs-back](bug-clock-runs-back.md) | B10 | `CLOCK_MONOTONIC` can run backwards across a sleep | Fixed |
| [finisher-stops-unwinding](bug-finisher-stops-unwinding.md) | B10 | A thread that was half-way through a blocking write or receive at a sleep runs no C++ destructors if it is cancelled before that call ends | Open |
| [finisher-takes-reset](bug-finisher-takes-reset.md) | B10 | If a TCP peer resets a blocking transfer that was half-way at a sleep, the next read finds a clean end instead of the reset, and the next write raises `SIGPIPE` | Open |
| [fork-splits-discard](bug-fork-splits-discard.md) | B10 | After a wake, a child that is forked during another thread's `MADV_DONTNEED` of several mappings can find only some of them emptied | Open |
| [memfd-seals](bug-memfd-seals.md) | B10 | A memfd made with `MFD_NOEXEC_SEAL` is read-only after a wake | Fixed |
| [mremap-after-wake](bug-mremap-after-wake.md) | B10 | `mremap` fails with `EFAULT` on a range of which one part was mapped before a sleep and another after it | Partly fixed |
| [node-clock-fix-dropped](bug-node-clock-fix-dropped.md) | B10 | A `Procfile` line that contains `-permission` makes Node's `performance` clock fall behind at every sleep | Fixed |
| [pause-lifts-call-mask](bug-pause-lifts-call-mask.md) | B10 | When the node pauses an app, a signal that only the mask of an `epoll_pwait`, `ppoll`, `pselect` or `sigsuspend` blocks runs its handler; and at a wake an ignored signal can end such an `epoll_pwait` | Open |
| [pi-mutex-aborts](bug-pi-mutex-aborts.md) | B10 | An app with a thread that waits for a priority-inheriting mutex aborts at its wake | Fixed |
| [signal-at-wake](bug-signal-at-wake.md) | B10 | A signal that arrives as an app wakes does not end the `pause()` that it waits in | Fixed |
| [small-state-lost](bug-small-state-lost.md) | B10 | A sleep loses some rarely used state of locks, pipes, sockets, timers and System V objects | Fixed |
| [stopped-timer-restarts](bug-stopped-timer-restarts.md) | B10 | A wake restarts a profiling timer that the app had stopped, and its signal kills the app | Fixed |
| [timer-fires-twice](bug-timer-fires-twice.md) | B10 | A one-shot timer that falls due during a save fires twice | Fixed |
| [tmp-watch-fires](bug-tmp-watch-fires.md) | B10 | A watch on a folder in `/tmp` reports a change of every file at each wake | Fixed |
| [one-off-task-repeats](bug-one-off-task-repeats.md) | B11 | A one-off `Procfile` task that a sleep interrupts runs again and again | Fixed |
| [schedule-repeats](bug-schedule-repeats.md) | B11 | A scheduled call is made a second time by a node that was paused over more than 16 due times | Fixed |
| [any-listener-counts](bug-any-listener-counts.md) | B12 | A release that never listens is called healthy if something else answers on its port | Fixed |
| [cut-off-node-vouches](bug-cut-off-node-vouches.md) | B12 | A node that was cut off answered health checks for an app that had long woken elsewhere | Fixed |
| [health-path-double-slash](bug-health-path-double-slash.md) | B12 | With a health path that begins with `//`, a broken release replaces a good one | Fixed |
| [stale-health](bug-stale-health.md) | B12 | An app that dropped or hung on its health checks was reported healthy once it slept | Fixed |
| [unasked-continue](bug-unasked-continue.md) | B12 | A client that had shut down its sending side was sent a `100 Continue` that it had not asked for | Fixed |
| [cancelled-saves-pile-up](bug-cancelled-saves-pile-up.md) | B13 | Sleeps that were cancelled left their images on the disk | Fixed |
| [database-overdraft](bug-database-overdraft.md) | B13 | PostgreSQL could pass `--disk` and fill its nodes' disks, through `NOTIFY` or many small tables | Fixed |
| [logs-body-fills-tmp](bug-logs-body-fills-tmp.md) | B13 | A `logs` call with a multipart body can fill the node's temporary folder | Fixed |
| [releases-fill-disk](bug-releases-fill-disk.md) | B13 | Deploys of large files can fill the nodes' disks, whatever the app's `--disk` | Fixed |
| [snapshot-pins-disk](bug-snapshot-pins-disk.md) | B13 | An app that rewrote files during a slow backup or a replica's copy could fill its node's disk | Fixed |
| [upload-negative-size](bug-upload-negative-size.md) | B13 | An upload with a negative size in it passes the limit of 8 GiB | Fixed |
| [build-not-measured](bug-build-not-measured.md) | B14 | A build can pass its disk limit, and one that leaves a huge sparse file hangs the app's deploys | Fixed |
| [database-escapes-cpus](bug-database-escapes-cpus.md) | B14 | PostgreSQL is not held to its app's `--cpus` | Fixed |
| [deep-build](bug-deep-build.md) | B14 | A build that nests folders very deeply keeps its node from starting again | Fixed |
| [logs-memory](bug-logs-memory.md) | B14 | Many `logs` calls at once can exhaust a node's memory | Fixed |
| [mappings-memory](bug-mappings-memory.md) | B14 | Saving an app with very many mappings costs the node more memory than the app's limit | Fixed |
| [run-multiplies-limits](bug-run-multiplies-limits.md) | B14 | Each `tidewell run` command gets the app's whole memory limit again | Fixed |
| [shared-file-locks](bug-shared-file-locks.md) | B14 | One app's lock on a shared read-only file blocks another app's | Open |
| [sleep-lifts-memory-limit](bug-sleep-lifts-memory-limit.md) | B14 | An app that sleeps and wakes can hold several times its memory limit | Fixed |
| [token-sets-any-limit](bug-token-sets-any-limit.md) | B14 | A token for one app can give that app any limits | Fixed |
| [upload-names-memory](bug-upload-names-memory.md) | B14 | A small upload with very long names can exhaust a node's memory | Fixed |
| [drained-never-renewed](bug-drained-never-renewed.md) | B15 | A sleeping stack that a drain has moved misses package updates, and `ls` does not say so | Fixed |
| [postgres-mixed-modules](bug-postgres-mixed-modules.md) | B15 | A PostgreSQL that is awake while its package is updated can load new modules into the old server | Fixed |
| [call-outlives-entry](bug-call-outlives-entry.md) | B | A call went on at the app's home after the node that it came through was lost, and its client was not told that it might | Fixed |
| [cut-archive-restores](bug-cut-archive-restores.md) | B | A `data.tar` that was cut after a file of zeros was "Restored", without its later files | Fixed |
| [damaged-image-file](bug-damaged-image-file.md) | B | A `docker save` file with a changed byte was deployed and served | Fixed |
| [dotted-variable-dropped](bug-dotted-variable-dropped.md) | B | A variable with a dot in its name was dropped in silence by the shell that starts the app | Fixed |
| [early-answer-breaks-next](bug-early-answer-breaks-next.md) | B | The request after an upload that was answered early got no answer | Fixed |
| [env-list-reads-back](bug-env-list-reads-back.md) | B | What `env list` printed did not always read back as the same variables | Fixed |
| [first-node-loses-key](bug-first-node-loses-key.md) | B | A node without `--join` that loses its disk and its key, and starts while no neighbour can reach it, answers 404 for every app until it is given the cluster's key | Partly fixed |
| [goodbye-is-cut](bug-goodbye-is-cut.md) | B | What an app sent on an upgraded connection as it was stopped was cut by a reset | Fixed |
| [ignored-files-uploaded](bug-ignored-files-uploaded.md) | B | Patterns in `.tidewellignore` uploaded files that git would leave out, and left out some that it would keep | Fixed |
| [image-files-hidden](bug-image-files-hidden.md) | B | An image's files in `/tmp` are hidden from its app, as are those in `/data` if the app exists already, and `deploy` only says so | Partly fixed |
| [old-node-misreads-image](bug-old-node-misreads-image.md) | B | During an upgrade, an old node woke a new image wrongly | Fixed |
| [refused-write-readable](bug-refused-write-readable.md) | B | On a busy node, a write that a full volume had refused could still be read | Fixed |
| [release-command-files-lost](bug-release-command-files-lost.md) | B | A release could outlast the files that its release command had written | Fixed |
| [rolled-back-node-founds](bug-rolled-back-node-founds.md) | B | A first node on an old copy of its disk could found a second cluster, just after its neighbours had found it out | Fixed |
| [shell-line-rewritten](bug-shell-line-rewritten.md) | B | The `exec` that the platform puts before a plain command changed what some lines did | Fixed |
| [drained-node-not-retired](bug-drained-node-not-retired.md) | C1 | Drained nodes that are stopped at once stay listed as down, and after a large shrink no remaining node can restart | Fixed |
| [few-nodes-cannot-start](bug-few-nodes-cannot-start.md) | C1 | After a power loss, two of a stack's three nodes do not serve it until half of their neighbours are back too | Open |
| [moved-nodes-wait](bug-moved-nodes-wait.md) | C1 | Two nodes that moved to new machines together waited for each other for ever | Fixed |
| [recover-refuses-damage](bug-recover-refuses-damage.md) | C1 | `recover` refused a stack with two damaged replicas and a whole one | Fixed |
| [shard-lost](bug-shard-lost.md) | C1 | A directory shard that had lost every copy could not be made again, so `ls` and a 64th of all names failed for good | Fixed |
| [catch-up-fills-disk](bug-catch-up-fills-disk.md) | C2 | A lagging or damaged replica without room for a second copy filled its disk and never caught up | Fixed |
| [damaged-release](bug-damaged-release.md) | C2 | A damaged copy of a release's files was never mended | Fixed |
| [full-donor-stalls-drain](bug-full-donor-stalls-drain.md) | C2 | A drain of a node whose disk stayed full could stall after that node had crashed | Fixed |
| [unreadable-state-file](bug-unreadable-state-file.md) | C2 | A replica with an unreadable sector in its checkpoint was never mended | Fixed |
| [full-node-own-files](bug-full-node-own-files.md) | C3 | A node with a full disk could not start or be drained, and made `recover` refuse for the whole cluster | Fixed |
| [full-node-stops-drains](bug-full-node-stops-drains.md) | C3 | One node with a full disk kept the drain of another from ending | Fixed |
| [command-blocks-hand-over](bug-command-blocks-hand-over.md) | C4 | An open `tidewell run` keeps a drain waiting, and makes a node's orderly restart empty the app's cache | Fixed |
| [drain-damaged-image](bug-drain-damaged-image.md) | C4 | One damaged byte in a sleeping app's image makes the drain of its home hang | Fixed |
| [file-reader-blocks-close](bug-file-reader-blocks-close.md) | C4 | An app that moved memory over a mapped file and exited, just after a wake, never started again | Fixed |
| [image-held](bug-image-held.md) | C4 | A node can hold on to an image for minutes | Open |
| [lost-learner-stays](bug-lost-learner-stays.md) | C4 | A copy that a lost node had begun stayed in its group for ten minutes | Fixed |
| [no-inodes](bug-no-inodes.md) | C4 | A disk that ran out of inodes was not taken for full | Fixed |
| [run-outlives-caller](bug-run-outlives-caller.md) | C4 | A `tidewell run` command that passes its output to the app never ends, and the stack cannot sleep | Fixed |
| [undrain-undone](bug-undrain-undone.md) | C4 | A delayed poll of `drain` undid `drain --undo` | Fixed |
| [drain-without-standby](bug-drain-without-standby.md) | C5 | With `--no-standby`, a drain throws away sleeping stacks' memory and caches | Fixed |
| [hand-over-misses-images](bug-hand-over-misses-images.md) | C5 | A drain beside a restart or another drain can boot a stack and empty its cache, although whole images exist | Fixed |
| [later-redis-loses-keys](bug-later-redis-loses-keys.md) | C5 | A cache that a planned stop saved is lost if it next boots on a node with an earlier Redis, though `prepare-reboot` succeeded | Partly fixed |
| [missed-seal-boots](bug-missed-seal-boots.md) | C5 | A replica that had missed the last seal booted the stack, and lost its cache | Fixed |
| [prepare-reboot-skips](bug-prepare-reboot-skips.md) | C5 | `prepare-reboot` can skip a stack without saying so | Fixed |
| [redis-refuses-shutdown](bug-redis-refuses-shutdown.md) | C5 | A Redis that is busy or has a password loses all keys at a clean stop, and `prepare-reboot` still reports success | Fixed |
| [refused-release-kills-app](bug-refused-release-kills-app.md) | C5 | A release that is too large to store is refused, and takes the running app and its cache with it | Fixed |
| [reset-socket-fails-save](bug-reset-socket-fails-save.md) | C5 | A save that is given up takes the pending `ECONNRESET` from a `SOCK_SEQPACKET` socket that has unread packets | Partly fixed |
| [starved-node-boots](bug-starved-node-boots.md) | C5 | A node that is starved for 1.5 s, or a drain of a slow disk, makes awake stacks boot with an empty cache | Open |
| [stop-all-loses-keys](bug-stop-all-loses-keys.md) | C5 | When all nodes were stopped together, an awake app could lose its cache | Fixed |
| [successor-lacks-files](bug-successor-lacks-files.md) | C5 | A drain after a package update could empty a cache | Fixed |
| [forks-killed](bug-forks-killed.md) | C6 | After a wake, a long chain of children that each fork the next can be killed for memory although they only read | Partly fixed |
| [full-unix-socket](bug-full-unix-socket.md) | C6 | An app with a full Unix socket boots at its wake | Fixed |
| [high-port-listener](bug-high-port-listener.md) | C6 | An app that connects to its own listener on a port above 32767 can boot at its wake, with an empty cache | Fixed |
| [java-child-boots](bug-java-child-boots.md) | C6 | A Java app that kept a child process lost its memory at every sleep, and booted at its wake | Fixed |
| [joined-mappings-overcommit](bug-joined-mappings-overcommit.md) | C6 | An app whose untouched allocations add up to more than the node's memory boots at its wake | Fixed |
| [lazy-free-boots](bug-lazy-free-boots.md) | C6 | On a machine with swap and no cgroups of version 2, memory that an app has given back with `MADV_FREE` counts against its limit after a wake, so it can boot | Partly fixed |
| [loop-device-removal](bug-loop-device-removal.md) | C6 | On a busy node, an app with SQLite open in `/data` now and then booted at its wake | Fixed |
| [mapped-file-permissions](bug-mapped-file-permissions.md) | C6 | An app that maps a file of `/data` and then makes it read-only boots at its wake | Fixed |
| [nameless-file-over-quota](bug-nameless-file-over-quota.md) | C6 | An app with a nameless file open in `/data` booted at its wake if the volume was past its limit | Fixed |
| [open-etc-file](bug-open-etc-file.md) | C6 | An app that has `/etc/hosts` or a similar file open as it sleeps boots at its wake | Fixed |
| [reaped-stat-open-boots](bug-reaped-stat-open-boots.md) | C6 | An app boots after its next sleep if it holds open a reaped child's file in `/proc`, such as `cmdline`, other than `stat`, `statm` or `status` | Partly fixed |
| [room-for-copies-lags](bug-room-for-copies-lags.md) | C6 | The memory that a woken app's forks were allowed for their copies could fall short of what the copies took | Fixed |
| [slow-save-stops-database](bug-slow-save-stops-database.md) | C6 | Beside an app with a large heap, a sleep can stop PostgreSQL and end its sessions | Fixed |
| [warm-app-cold-database](bug-warm-app-cold-database.md) | C6 | An app that wakes from its image while its database boots finds its pooled connections reset | Fixed |
| [closed-connections-count](bug-closed-connections-count.md) | C7 | Outbound connections that the app had closed used up its 512 while the far end hung | Fixed |
| [keepalives-keep-awake](bug-keepalives-keep-awake.md) | C7 | Idle apps with heartbeats or telemetry never fell asleep | Fixed |
| [outbound-call-looks-idle](bug-outbound-call-looks-idle.md) | C7 | An app was put to sleep in the middle of an outbound call, which was then reset | Fixed |
| [failed-deploy-stops-workers](bug-failed-deploy-stops-workers.md) | C8 | After a failed deploy of an app with a fixed `PORT`, its workers stay stopped until a request comes | Fixed |
| [hold-file-rewritten](bug-hold-file-rewritten.md) | C8 | An app can be put to sleep while it rewrites `awake-until` | Fixed |
| [password-keeps-awake](bug-password-keeps-awake.md) | C8 | An app that has a worker, and a password on its Redis, never sleeps by itself | Fixed |
| [past-wake-time](bug-past-wake-time.md) | C8 | A move or sleep while a job is due can leave the stack asleep for good with its jobs unrun | Fixed |
| [queues-misread](bug-queues-misread.md) | C8 | Jobs are misread from the queues, and are frozen or never woken for | Fixed |
| [renewal-drops-wake](bug-renewal-drops-wake.md) | C8 | A renewal after a package update forgets the app's `wake-at` | Fixed |
| [restart-skips-schedule](bug-restart-skips-schedule.md) | C8 | A restart of all of a stack's nodes across a due time loses that scheduled call, with no word in its log | Open |
| [schedule-meets-https-redirect](bug-schedule-meets-https-redirect.md) | C8 | An app that insists on HTTPS never ran its scheduled jobs | Fixed |
| [schedule-path](bug-schedule-path.md) | C8 | A schedule whose path is no valid URL is accepted and never called | Fixed |
| [scheduled-call-cut](bug-scheduled-call-cut.md) | C8 | A scheduled call is cut after 15 minutes, and its work is frozen | Fixed |
| [second-sidekiq-hides-job](bug-second-sidekiq-hides-job.md) | C8 | After a long sleep, one Sidekiq's heartbeat could hide the job of another | Fixed |
| [sidekiq-job-hidden](bug-sidekiq-job-hidden.md) | C8 | Beside another worker that waits in `BRPOP` or `BLMOVE`, a Sidekiq job that began in the last 10 s can be frozen with no wake | Partly fixed |
| [wake-given-up](bug-wake-given-up.md) | C8 | A timed wake that falls into an outage of over 5 minutes never comes | Fixed |
| [work-looks-idle](bug-work-looks-idle.md) | C8 | A worker that uses short connections, asynchronous commits or short-lived children is frozen as idle | Fixed |
| [boots-without-pause](bug-boots-without-pause.md) | C9 | An app that could not start was booted four times a second | Fixed |
| [bulk-deploys](bug-bulk-deploys.md) | C9 | In a very large cluster some deploys time out, and mass joins may overload the seeds | Open |
| [cut-waits-for-upload](bug-cut-waits-for-upload.md) | C9 | A response that the app broke off stayed open while the client's upload was unfinished | Fixed |
| [disk-stall-refuses](bug-disk-stall-refuses.md) | C9 | One stall of a fast disk makes a node refuse requests after 1 s | Fixed |
| [fixed-port-deploy-drops](bug-fixed-port-deploy-drops.md) | C9 | A deploy or restart of an app with a fixed `PORT` fails its open requests after 1 s | Fixed |
| [h2-upload-blocks](bug-h2-upload-blocks.md) | C9 | One HTTP/2 upload that its app was slow to read blocked every other body on its connection | Fixed |
| [large-mapping-wakes-slowly](bug-large-mapping-wakes-slowly.md) | C9 | An app that maps a very large file wakes slowly the first time after its node has restarted | Open |
| [late-refusals](bug-late-refusals.md) | C9 | A starved node can refuse a request later than the promised 5 s, or with a 502 or 504 | Partly fixed |
| [pipelined-refusal](bug-pipelined-refusal.md) | C9 | A pipelined request was refused by an idle app | Fixed |
| [pool-grows](bug-pool-grows.md) | C9 | Requests that clients keep open to an app that answers none pile up until they take 40% of the node's memory or half of its file descriptors | Partly fixed |
| [refusals-without-fault](bug-refusals-without-fault.md) | C9 | With no fault in force, a request that waits over 4.5 s for an app to boot is refused, and one check saw refusals that nobody has explained | Partly fixed |
| [refused-after-kill](bug-refused-after-kill.md) | C9 | Connections to PostgreSQL are refused for some milliseconds after it is killed | Fixed |
| [refused-upload-reset](bug-refused-upload-reset.md) | C9 | A large upload that was refused got a reset in place of its 503 | Fixed |
| [reset-unseen](bug-reset-unseen.md) | C9 | A client's reset went unseen if it had sent more, and its request kept the stack awake | Fixed |
| [sent-to-dead-home](bug-sent-to-dead-home.md) | C9 | A request that came just after its app's home had died got a 502 that was not safe to retry | Fixed |
| [shared-memory-wakes-slowly](bug-shared-memory-wakes-slowly.md) | C9 | An app with hundreds of megabytes of shared memory takes over 500 ms to wake | Open |
| [slow-takeover](bug-slow-takeover.md) | C9 | A takeover can take longer than the promised 10 s if the other replica has missed a large import, or if kept files must be fetched | Partly fixed |
| [stale-disk-estimate](bug-stale-disk-estimate.md) | C9 | After one busy moment, wakes could avoid a node for good | Fixed |
| [stuck-disk-hangs](bug-stuck-disk-hangs.md) | C9 | A request can wait without limit behind two slow disks, or on a stuck read if the app goes on writing to `/data`, or has begun its answer and cannot move | Partly fixed |
| [two-misses-in-long-run](bug-two-misses-in-long-run.md) | C9 | In half an hour of mixed faults, one held job ran 25 s late, and one request got 502 during `prepare-reboot` | Open |
| [unanswered-in-chaos](bug-unanswered-in-chaos.md) | C9 | Under mixed faults, requests have gone unanswered for 45 s | Open |
| [wake-target-missed](bug-wake-target-missed.md) | C9 | Wakes in a storm miss the target of 500 ms at p99, and the target's 1,000 machines have never run | Open |
| [full-database-stuck](bug-full-database-stuck.md) | C10 | A full database could refuse the `TRUNCATE` or `VACUUM` that would make room | Fixed |
| [cgroup-name-comes-again](bug-cgroup-name-comes-again.md) | C11 | A node could fail to start because another removed its cgroup as a dead node's | Fixed |
| [chaos-ignores-checks](bug-chaos-ignores-checks.md) | C11 | The chaos test ignored ten of its checks, and passed or skipped where it could not make a slow disk | Fixed |
| [dashboard-errors](bug-dashboard-errors.md) | C11 | The dashboard blamed a healthy node for a lost quorum or a mistyped token, and showed some raw errors | Fixed |
| [deep-image](bug-deep-image.md) | C11 | A container image with one very deep path makes the client run out of memory | Fixed |
| [domain-unlisted](bug-domain-unlisted.md) | C11 | Adding and removing a domain at once can leave it served but not listed | Fixed |
| [dropped-lines-uncounted](bug-dropped-lines-uncounted.md) | C11 | Log lines that are dropped just before a sleep are not counted | Fixed |
| [due-timers-crash-race-detector](bug-due-timers-crash-race-detector.md) | C11 | The tests of `internal/store/group` crashed now and then with a segmentation fault | Fixed |
| [far-wake](bug-far-wake.md) | C11 | A `wake-at` at the end of the year 9999 makes `status` fail while the app sleeps | Fixed |
| [fault-tests-loosened](bug-fault-tests-loosened.md) | C11 | Three tests were changed with no second reader, and one had been loosened | Fixed |
| [last-wake-untrue](bug-last-wake-untrue.md) | C11 | The dashboard could show an older wake as the last one, or a wake with the wrong time | Fixed |
| [logs-lost-in-drain](bug-logs-lost-in-drain.md) | C11 | What an app logged on a node is gone from `logs` once that node is drained | Fixed |
| [meter-keeps-cgroups](bug-meter-keeps-cgroups.md) | C11 | Under cgroups v1, `tidelab bench cycle` ended with an error, and left its nodes' cgroups for good | Fixed |
| [status-untrue](bug-status-untrue.md) | C11 | `status` and the dashboard could call a failing app awake or stopped | Fixed |
| [tests-fail-under-load](bug-tests-fail-under-load.md) | C11 | Some tests can fail on a very busy machine | Partly fixed |
| [tests-left-to-chance](bug-tests-left-to-chance.md) | C11 | Some tests failed by chance, or by the machine's load | Fixed |
| [two-nodes-one-name](bug-two-nodes-one-name.md) | C11 | `prepare-reboot` and `drain --undo` acted on either of two nodes that had one name | Fixed |
| [wake-not-taken-back](bug-wake-not-taken-back.md) | C11 | An app that removes its `wake-at` can be woken all the same | Fixed |
| [backup-fails-on-later-postgres](bug-backup-fails-on-later-postgres.md) | C | On PostgreSQL 17, backups failed at `transaction_timeout`, and on a node that had started with 15 | Fixed |
| [backup-needs-free-connection](bug-backup-needs-free-connection.md) | C | An app that held every connection to its database could be neither backed up nor restored | Fixed |
| [certificate-lock](bug-certificate-lock.md) | C | A node that died while it renewed a certificate left the name without HTTPS for two minutes | Fixed |
| [command-outlives-caller](bug-command-outlives-caller.md) | C | Through a second node, a command with unread input outlived its caller by up to an hour | Fixed |
| [crowded-node-fails-backups](bug-crowded-node-fails-backups.md) | C | Every backup on a node fails while its disk is within about 300 MiB of making some app's volume full | Partly fixed |
| [cut-first-deploy-keeps-name](bug-cut-first-deploy-keeps-name.md) | C | A first deploy whose client left at once left an empty app at `v0` | Fixed |
| [cut-off-home-unaware](bug-cut-off-home-unaware.md) | C | A home that was cut off held its open requests, and ran on, for as long as they were quiet | Fixed |
| [dashboard-moves-selection](bug-dashboard-moves-selection.md) | C | The dashboard lost or moved a selection in the log when lines that had come together scrolled away | Fixed |
| [deleted-data-keeps-room](bug-deleted-data-keeps-room.md) | C | What an awake app had deleted stayed on its replicas' disks | Fixed |
| [deploy-meets-undo](bug-deploy-meets-undo.md) | C | A first deploy that was repeated at once was told that there is no such app | Fixed |
| [domain-listed-not-served](bug-domain-listed-not-served.md) | C | `domains list` kept a domain that was not served, or was another app's | Fixed |
| [drain-cuts-build](bug-drain-cuts-build.md) | C | A drain or a stop fails a deploy that is still building after 10 s, though deploys are to get 30 s | Open |
| [expired-own-certificate](bug-expired-own-certificate.md) | C | An expired certificate of the operator's was served although a valid one had been given | Fixed |
| [failed-commit-leaves-cluster](bug-failed-commit-leaves-cluster.md) | C | A restore that failed at its commit left the database over its quota | Fixed |
| [four-voters-lose-zone](bug-four-voters-lose-zone.md) | C | A move that gave way left an app's quorum to one zone | Fixed |
| [grant-fails-backup](bug-grant-fails-backup.md) | C | A backup fails if `GRANT` or `REVOKE` is run on a schema during each of its three dumps | Partly fixed |
| [h2-answer-ends-late](bug-h2-answer-ends-late.md) | C | A response to an open HTTP/2 request ended 30 s after the app had closed | Fixed |
| [h2-answer-waits-for-upload](bug-h2-answer-waits-for-upload.md) | C | Over HTTP/2, an answer below 300 does not end while the app keeps its connection and has stopped reading the upload | Open |
| [h2-tail-is-cut](bug-h2-tail-is-cut.md) | C | An HTTP/2 client that needs over two minutes to read what is already in its own socket can fail before the end of a download | Partly fixed |
| [http10-over-tls](bug-http10-over-tls.md) | C | `curl --http1.0` could not connect over HTTPS | Fixed |
| [hyphens-get-no-certificate](bug-hyphens-get-no-certificate.md) | C | An app with a name such as `my--shop` was deployed, and never got a certificate | Fixed |
| [idle-device-taken](bug-idle-device-taken.md) | C | An app with an SQLite database boots at its next wake if another program, such as `mount -o loop`, takes its loop device just after a sleep | Open |
| [joining-node-drops-upload](bug-joining-node-drops-upload.md) | C | A node that waited for its cluster reset large uploads, and did not answer HTTP/2 without TLS | Fixed |
| [joining-node-speaks-no-tls](bug-joining-node-speaks-no-tls.md) | C | A node that waits for its cluster, or has no quorum, fails the handshake, where it should answer 503, for a name whose issued certificate it has never served | Partly fixed |
| [lone-node-ignores-its-copy](bug-lone-node-ignores-its-copy.md) | C | Without a quorum, a node failed the handshake though it had a copy of the certificate | Fixed |
| [missing-workdir](bug-missing-workdir.md) | C | An image whose `WORKDIR` is below `/tmp`, or is a folder that the app's own `/data` lacks, does not start | Partly fixed |
| [own-postgres-folder](bug-own-postgres-folder.md) | C | A PostgreSQL of one's own in a folder such as `/opt/postgresql-17` did not boot | Fixed |
| [pause-in-save-kills](bug-pause-in-save-kills.md) | C | A node that was paused for 20 s in the middle of a sleep killed the part that it was saving | Fixed |
| [rebalance-ends-commands](bug-rebalance-ends-commands.md) | C | A move that only evened out load ended a command, a migration, a backup or a restore after 30 s | Fixed |
| [recover-after-remove](bug-recover-after-remove.md) | C | `recover` through another node, straight after `remove`, said that the removed nodes must be removed | Fixed |
| [restore-locked-out](bug-restore-locked-out.md) | C | A restore could not replace a database that let nobody in | Fixed |
| [restore-needs-old-database](bug-restore-needs-old-database.md) | C | A restore could not replace a database that did not start | Fixed |
| [run-under-nohup](bug-run-under-nohup.md) | C | `nohup tidewell run` from a terminal failed with "bad file descriptor" | Fixed |
| [slow-issuer-never-issues](bug-slow-issuer-never-issues.md) | C | A name never got its certificate if the issuer took over 30 s | Fixed |
| [stat-reads-escape-cpus](bug-stat-reads-escape-cpus.md) | C | After a wake, an app with Java or psutil that keeps reading `/proc/PID/stat` costs its node processor time outside the app's `--cpus` | Open |
| [stopping-node-blames-directory](bug-stopping-node-blames-directory.md) | C | Verbs that were sent to a stopping node said that the directory had no quorum | Fixed |
| [stopping-node-says-canceled](bug-stopping-node-says-canceled.md) | C | A deploy through a node that is exiting fails with only "context canceled" | Fixed |
| [supervisor-uses-apps-variables](bug-supervisor-uses-apps-variables.md) | C | The workers' supervisor depended on the app's `PATH`, and overwrote some of its variables | Fixed |
| [takeover-loses-device](bug-takeover-loses-device.md) | C | Where nodes share a machine, an app that was taken over booted after its next sleep if it had a file open in `/data` | Fixed |
| [traffic-takes-high-ports](bug-traffic-takes-high-ports.md) | C | After heavy traffic, a new version could not listen on a port above 32767 | Fixed |
| [trial-crowds-volumes](bug-trial-crowds-volumes.md) | C | One app's backup made another app's writes fail for lack of disk | Fixed |
| [trial-slow-with-many-views](bug-trial-slow-with-many-views.md) | C | A backup took many times as long with many views, or with two materialized views that read each other | Fixed |
| [unread-upload-hangs-answer](bug-unread-upload-hangs-answer.md) | C | A chunked answer never ended if the app had stopped reading the upload | Fixed |
| [verbs-need-current-files](bug-verbs-need-current-files.md) | C | If the current release's files were lost, a deploy, a rollback, a backup and `psql` all failed | Fixed |
| [worker-ignores-interrupt](bug-worker-ignores-interrupt.md) | C | Workers start with SIGINT and SIGQUIT ignored, so these do nothing to one that sets no handler itself | Open |
