<!-- Written by `make journal`, from the first lines of the journal's entries. -->
# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry's figures and
paths are those of its day. [The manual](../README.md#manual) describes the product as it is.

## Design

| Topic | Entry | In short |
|---|---|---|
| Data and ownership | [accounts](design/accounts.md) | A stack of an account is called `NAME.RANDOM.ACCOUNT-RANDOM`, so no copy of it can be without its owner. |
| Data and ownership | [archive-retires-by-record](design/archive-retires-by-record.md) | What is absent from the cluster may be lost, so it stays in the archive until a note says that it was removed. |
| Data and ownership | [archive](design/archive.md) | A stack's home uploads what differs between two points, under names that fix their content. |
| Data and ownership | [audit](design/audit.md) | A call's line is synced on two nodes before the call acts. Copies merge by union, so the audit works when the directory does not. |
| Data and ownership | [backups](design/backups.md) | A backup is of one instant; a restore builds beside the old data. Stands: yes. |
| Data and ownership | [catching-up](design/catching-up.md) | A replica that is behind fetches what has changed. Stands: yes. |
| Data and ownership | [closed-books](design/closed-books.md) | The book is stored by the stack's ID between the last seal and the first deletion, so handing it on twice changes nothing. |
| Data and ownership | [durable-cache](design/durable-cache.md) | A record in the stack's log says whether Redis's file is current, so a crash keeps every job and no boot loads a stale value. |
| Data and ownership | [extensions](design/extensions.md) | A listed extension looks trusted inside the database's sandbox, and the server offers TLS although the default URL does not use it. |
| Data and ownership | [file-times](design/file-times.md) | Births lie in a table beside the inodes, and a read moves the time of access without a commit of its own. |
| Data and ownership | [forked-histories](design/forked-histories.md) | Each log keeps a list of its reigns, so that two histories are told apart when they meet, and the one that loses is kept. |
| Data and ownership | [forks-of-apps](design/forks-of-apps.md) | A fork reads its parent's block file through a hard link, so it copies nothing and either side can go first. |
| Data and ownership | [format-level](design/format-level.md) | A stack's format rises with the first record that is written once all its replicas know it. |
| Data and ownership | [gate](design/gate.md) | A lone request's round of confirmation overlaps with its handler. Stands: yes. |
| Data and ownership | [giving-up](design/giving-up.md) | Each place that removes something now goes by proof of damage, or by all that a replica's log names. |
| Data and ownership | [idle-stacks](design/idle-stacks.md) | A database or cache is made at its first connection, and new databases share their blocks, which cuts an empty app from 112 MiB to 6.5. |
| Data and ownership | [keeping-a-step-inside](design/keeping-a-step-inside.md) | While a migration that nobody wrote runs, the gateway passes only the connections that it sees to be another process's. |
| Data and ownership | [life-cycle](design/life-cycle.md) | How `stack` became a pure `life`, a pure `home` and `epoch`, what the simulation found, and what was left as it was. |
| Data and ownership | [log-per-stack](design/log-per-stack.md) | One dormant Raft group for each stack; a rested leader resumes its term. Stands: yes. |
| Data and ownership | [log-storage](design/log-storage.md) | One file for each log, which tells a torn write from damage. Stands: yes. |
| Data and ownership | [major-upgrades](design/major-upgrades.md) | `db upgrade` is a restore of a dump that is made while nothing can write. It is tried out first, and any boot of the old server calls it off. Stands: yes. |
| Data and ownership | [mending-the-redis-file](design/mending-the-redis-file.md) | Redis's own repair can leave a transaction open, so the node takes unfinished ones out first. |
| Data and ownership | [node-migrations](design/node-migrations.md) | Only a new app with its own database begins to migrate, and only where its manifests show that the program is set up. |
| Data and ownership | [old-disks](design/old-disks.md) | A mark in the machine's memory shows that a log is current; without one, the other voters must bound what it can have forgotten. |
| Data and ownership | [one-short-disk](design/one-short-disk.md) | A quorum with room outvotes a short disk, which is left behind and moved, and a new disk fills as far as its neighbours. |
| Data and ownership | [one-sync](design/one-sync.md) | Frames are written over salted filler, so a torn one shows by the filler that is left, and no second sync is needed. |
| Data and ownership | [order-of-changes](design/order-of-changes.md) | A change names the release and the home's time that it began from; the log orders it, and the clock only breaks ties. |
| Data and ownership | [ownership](design/ownership.md) | Owner, writes and images are records in one log, with no lease. Stands: yes. |
| Data and ownership | [pinned-settings](design/pinned-settings.md) | A command filter, loaded through Redis's module API, refuses the settings that would undo or fake persistence. |
| Data and ownership | [points](design/points.md) | A point keeps a volume's root with the set of its slots, so marking and rewinding cost no data. |
| Data and ownership | [pooled-packages](design/pooled-packages.md) | After a deploy, the files of packages and their frames in the archive become hard links into a pool. Nothing can name an entry of it. Stands: yes. |
| Data and ownership | [reboot-beside-dead-node](design/reboot-beside-dead-node.md) | A voter that is down becomes a learner when another stops in good order, or after five minutes. Deposits of marks lost writes, and were removed. |
| Data and ownership | [recovery](design/recovery.md) | Going on from the last copy takes an operator's order. Stands: yes. |
| Data and ownership | [releases](design/releases.md) | A release is one archive, named by its digest. Stands: yes. |
| Data and ownership | [rollback](design/rollback.md) | Founding needs every seed; a counter catches old disks. Stands: yes. |
| Data and ownership | [seats](design/seats.md) | One package says who counts as a replica. The better of two sound logs goes on without a third voter that is removed, full or damaged, at any step of a change. |
| Data and ownership | [settings-without-a-build](design/settings-without-a-build.md) | `settings` makes an ordinary release, and the node adds a missing folder to the files that it has. |
| Data and ownership | [shared-release-files](design/shared-release-files.md) | A release's archive holds what has changed, and names the rest in an earlier release or a runtime, to which they become hard links. |
| Data and ownership | [sites-are-named](design/sites-are-named.md) | Only a known builder's output, a named folder or a folder of nothing but pages is published, and git says what to leave out. |
| Data and ownership | [sockets-on-the-volume](design/sockets-on-the-volume.md) | A rebuilt socket takes over its old file, and a boot removes the files that nothing is bound to. |
| Data and ownership | [standby](design/standby.md) | Images are copied to one more replica by default. Stands: yes; sleep has made that cheaper. |
| Data and ownership | [stop-first](design/stop-first.md) | Two versions run side by side only while `/data` has no files, and the first file fences one of them. |
| Data and ownership | [suspension](design/suspension.md) | It stands in the stack's own state, which a wake reads anyway, and it does not refuse claims. |
| Data and ownership | [swapping-voters](design/swapping-voters.md) | The successor stays a learner through the hand-over, so the two replicas that stay are a quorum all the while. |
| Data and ownership | [usage](design/usage.md) | An owner reports its epoch's total every 45 s and in its seal, and a replica reports what it saw outside any epoch. |
| Data and ownership | [volume](design/volume.md) | Replication below the program, in a copy-on-write file behind FUSE. Stands: yes. |
| Data and ownership | [wal-level](design/wal-level.md) | `wal_level=minimal` lost sequences' values. Only a restore's new cluster keeps it. Stands: yes. |
| Data and ownership | [who-gives-way](design/who-gives-way.md) | A short disk costs automatic points and then writes, but never a mark. |
| Data and ownership | [whose-variable](design/whose-variable.md) | A release records which variables came from a file, and a file changes only those. |
| Data and ownership | [writable-folders](design/writable-folders.md) | Folders of a release are mounts of the volume or of `/tmp`, and a persisted one follows the release only until the app writes there. |
| Memory | [after-a-boot](design/after-a-boot.md) | A stack that was renewed or booted ahead rests for a minute before it is saved, and its first working set is its idle work and a guess. Stands: yes. |
| Memory | [broad-working-sets](design/broad-working-sets.md) | Guess whole processes for apps like Redmine, and load one worker first. Stands: only those two rules. |
| Memory | [choosing-whole-loads](design/choosing-whole-loads.md) | A part is loaded whole only where that costs less than the faults that its earlier wakes had. Stands: yes. |
| Memory | [fault-priority](design/fault-priority.md) | One pool of real-time threads serves faults, within a budget. Stands: yes. |
| Memory | [faults-beside-copies](design/faults-beside-copies.md) | The kernel logs a thread's faults through a perf event, so a worker can serve one without reading a message. Under steal that halves the wait behind copies, or better. Stands: yes. |
| Memory | [faults-without-convoys](design/faults-without-convoys.md) | A fault brings its window on its own thread, lends its priority to copies, and passes the disk's lock. Stands: yes. |
| Memory | [first-wake](design/first-wake.md) | Surveys learn a working set before the first sleep. Stands: yes; paging-policy weighs them. |
| Memory | [following-memory](design/following-memory.md) | Markers in the page tables follow forks and moves. Stands: yes. |
| Memory | [image-format](design/image-format.md) | Raw, checksummed layers; content apart from placement. Stands: yes, but for S2, the rewritten hot file and raw layers, which are packed now. |
| Memory | [large-whole-loads](design/large-whole-loads.md) | A whole load reads the hot files ahead, counts all workers' working sets, and a broad guess leaves text out. Redmine's load is still twice its floor, and the other ways tried did not pay. Stands: yes. |
| Memory | [memory-for-wakes](design/memory-for-wakes.md) | A wake is admitted by what it is expected to take, and faults wait where the guess was wrong. |
| Memory | [one-feed](design/one-feed.md) | Ranges and streams overlapped, and read a heap up to three times; one app's ranges starved another's stream. They now share a feed and a class. Stands: yes. |
| Memory | [page-codec](design/page-codec.md) | Working sets are packed word by word. Stands: yes. |
| Memory | [paging-policy](design/paging-policy.md) | One rule for what a fault reads, one chance for each page, tried on traces. Stands: the working set does; windows have replaced the shelf. |
| Memory | [paging](design/paging.md) | Images are paged in through userfaultfd, not mapped. Stands: yes; following-memory replaced most held calls. |
| Memory | [platforms](design/platforms.md) | A platform is the kernel's series, the XSAVE layout and the features; another vDSO is bridged, and a reboot keeps both images and keys. Stands: yes. |
| Memory | [pricing-streams](design/pricing-streams.md) | Why a large heap can fault for three seconds without being streamed, and what whole loads cost on a capped disk; two of the changes tried are in. Stands: yes. |
| Memory | [second-half](design/second-half.md) | A page load has the hot file's second half read at once, and no longer behind other wakes' loads. Stands: yes. |
| Memory | [skeleton](design/skeleton.md) | What the chains in heaps of 512 MB to 2 GB are made of; pages that pack are bought by ranges, and an allocator's chunks whole. Stands: yes. |
| Memory | [sleep](design/sleep.md) | The working set is a base and a delta; unchanged pages are not stored again. Stands: yes. |
| Memory | [thick-records](design/thick-records.md) | A part of a large heap in which records lie thick is bought like its skeleton, and forked workers share a page load. Buying sooner, and loading at leisure, did not pay. Stands: yes. |
| Memory | [whole-restores](design/whole-restores.md) | Layers are packed, and a part that the node can soon finish is loaded before it runs. Stands: yes. |
| Memory | [wide-surveys](design/wide-surveys.md) | A survey in a lull lists up to 192 MB for the working set's second half, where it listed nothing beyond 32 MB. Stands: yes. |
| Memory | [working-set-by-content](design/working-set-by-content.md) | The first save after a renewal, deploy or crash finds the last working set again by hashes of its content. Stands: yes. |
| Memory | [working-set](design/working-set.md) | Tiers of pages, and rules for reading around. Stands: no: paging-policy replaced them. |
| Saving and waking processes | [background-work](design/background-work.md) | Workers run in the app's part; the node reads their queues before a sleep. Stands: yes. |
| Saving and waking processes | [before-the-app-runs](design/before-the-app-runs.md) | The path from a full-size wake's arrival to its request, with each step's floor, and what was cut. Stands: yes. |
| Saving and waking processes | [commands-tmp](design/commands-tmp.md) | A command mounts the app's `/tmp`, unless running commands have another, so that its locks and removals mean what they do on one machine. |
| Saving and waking processes | [descriptors](design/descriptors.md) | The tenant reopens its own files, from tables of system calls. Stands: yes. |
| Saving and waking processes | [engine](design/engine.md) | Our own engine instead of CRIU; processes rebuild themselves without ptrace. Stands: yes. |
| Saving and waking processes | [fixed-path](design/fixed-path.md) | The app's timers run while its database is rebuilt, and the loop device and the view of its limits are made before they are needed. |
| Saving and waking processes | [lasting-device-numbers](design/lasting-device-numbers.md) | A release's first stack needs no overlay, a sleeping app's overlays stay mounted, and a restarted node takes their numbers back. |
| Saving and waking processes | [leading-in](design/leading-in.md) | While the tracer leads a woken process's threads back into their program, they all stay on its core. With steal that halves the time. Stands: yes. |
| Saving and waking processes | [links](design/links.md) | Loopback connections are saved beside the images, and made again in pairs. Stands: yes. |
| Saving and waking processes | [mappings](design/mappings.md) | V8's thousands of mappings come back as one. Stands: yes. |
| Saving and waking processes | [moving-while-it-runs](design/moving-while-it-runs.md) | A stack that must leave stores and sends its pages while it serves, and the save checks each by its hash. Stands: yes. |
| Saving and waking processes | [noticing](design/noticing.md) | The monotonic clock skips a sleep; `/data` keeps its device number. Stands: all but the clock. |
| Saving and waking processes | [outbound](design/outbound.md) | Outbound connections are steered to the node, so that they pass the gate. Stands: yes. |
| Saving and waking processes | [own-overlays](design/own-overlays.md) | Each awake stack sees read-only files through its own overlays, so that its locks meet no other stack's. |
| Saving and waking processes | [parts-and-kinds](design/parts-and-kinds.md) | How `host.Instance` was split into three parts with hooks, why they still share one lock, and how backups and deploys left it. |
| Saving and waking processes | [peer-pids-and-inodes](design/peer-pids-and-inodes.md) | A stand-in with the old pid makes each Unix socket again, but nothing in Linux chooses an inode number. |
| Saving and waking processes | [renewing-by-parts](design/renewing-by-parts.md) | An awake app is renewed beside its predecessor, servers wait for a sleep, and parts that are current keep their memory. Stands: yes. |
| Saving and waking processes | [sandbox](design/sandbox.md) | Sandboxes are made ahead of time. Stands: yes. |
| Saving and waking processes | [services](design/services.md) | PostgreSQL keeps its defaults, new databases are copies, and work is watched from outside. Stands: yes. |
| Saving and waking processes | [stopping-outside-transfers](design/stopping-outside-transfers.md) | A freeze looks at each thread while it cannot run, and waits if a stop would cut its call short. |
| Saving and waking processes | [tables-read-ahead](design/tables-read-ahead.md) | Hints read tables that PostgreSQL had in memory, in turns under one lock. Now only a first wake reads them, after the rebuild and side by side. Stands: yes. |
| Saving and waking processes | [time-asleep](design/time-asleep.md) | The monotonic clock counts a sleep; children resume first, and the first request waits for the timers that fell due. Stands: yes. |
| Saving and waking processes | [timed-work](design/timed-work.md) | An app with a scheduler library, or a worker of an unknown queue, does not sleep until its owner says that it may. |
| Saving and waking processes | [updates](design/updates.md) | Nodes keep the libraries that images map, and renew stacks in the background. Stands: yes. |
| Saving and waking processes | [wake-for-work](design/wake-for-work.md) | An app with one of the queues below sleeps while the node can tell when its next job is due. |
| Speed under load | [awake-path](design/awake-path.md) | An awake request no longer takes the log's lock or builds a wake's trace. Neither won back the rate that empty requests have lost since `193cba1`. |
| Speed under load | [beside-the-faults](design/beside-the-faults.md) | Where "timers" and "running" go, by traces of full-size wakes, and what was cut. Most of the unexplained time is the way into and out of each fault. Stands: yes. |
| Speed under load | [booting-ahead](design/booting-ahead.md) | Which stacks a node boots by itself, how it tells them from the ledger, and why it waits first. |
| Speed under load | [bulk-beside-wakes](design/bulk-beside-wakes.md) | Write-backs, flushes and deletions take turns as saves do, and an awake stack's stream pauses for a wake's faults. Repair and streams were what hurt; saves on a good disk were not. |
| Speed under load | [bursts-at-the-door](design/bursts-at-the-door.md) | On a slow, full disk, a longer hold spares most refusals in a model, but real runs showed no gain. Stands: no. |
| Speed under load | [bytes-before-the-interrupt](design/bytes-before-the-interrupt.md) | A spinning worker watches the memory that its read lands in, and takes the page once it passes its checksum. That spares the disk's interrupt, a third of the read. Stands: yes. |
| Speed under load | [capped-disks](design/capped-disks.md) | On a disk under 500 MB/s a wake loads only parts of up to 5 MB whole, makes no early stream, and reads a small skeleton by whole windows. In a short form `slow-disk`'s median is 0.23 to 0.45 of the release's. |
| Speed under load | [chains-without-sleeping](design/chains-without-sleeping.md) | Most of a fault's time went into waking idle virtual processors. A worker now stays awake through a chain, on the core that takes the disk's interrupts. Stands: the spinning for reads; escorts have replaced that for messages, and early reads the move to that core. |
| Speed under load | [choosing-a-node](design/choosing-a-node.md) | A wake goes to a holder with a quarter less steal, a takeover boots on the calmer survivor, and steal is not blamed on the disk. In a model that cuts late wakes by a fifth; no choice between two holders reaches the target. Stands: yes. |
| Speed under load | [chores-at-a-wake](design/chores-at-a-wake.md) | A wake leaves Go a minute until its timed collection, and any app may end a chore before it is frozen. |
| Speed under load | [cycle-overhead](design/cycle-overhead.md) | Cuts in what a wake and a sleep cost beside their pages. Stands: yes. |
| Speed under load | [door-beside-loads](design/door-beside-loads.md) | An app whose memory a quick disk is loading has no backlog, so its requests are neither held nor refused. Stands: yes. |
| Speed under load | [hello](design/hello.md) | A stack's processes are rebuilt from the TLS hello on, and only the claim waits for the request. Stands: yes. |
| Speed under load | [loads-in-the-lane](design/loads-in-the-lane.md) | Beside other stacks' faults a wake's load keeps four reads at the disk, where it had one. Loads stay in the order of their arrival. Stands: yes. |
| Speed under load | [node-and-tenants](design/node-and-tenants.md) | Where a small storm's processor time goes. Neither a heavier node nor later saves showed a gain, and both were left out. Stands: yes. |
| Speed under load | [one-core-for-a-chain](design/one-core-for-a-chain.md) | A thread that is woken on a halted virtual processor waits for the host at every fault. It is now woken where its page was copied, which takes a third off a page load on a busy host, and little on a calm one. |
| Speed under load | [overload](design/overload.md) | One app's excess is refused at its home, and costs its neighbours no ports, descriptors or streams. |
| Speed under load | [pacing](design/pacing.md) | Two queues for the disk; requests are held at the door. Stands: those two; scheduling replaced its rules for moving. |
| Speed under load | [records-and-streams](design/records-and-streams.md) | A page load's scattered records buy no windows and no stream in a large heap, and a stream keeps to one large read while another stack faults. It costs a slow disk 6 to 15% at the median. |
| Speed under load | [repair-turns](design/repair-turns.md) | While wakes keep coming, a new replica waits for a turn on the machine that sends it and on the one that takes it. |
| Speed under load | [resting](design/resting.md) | A node's chores for idle stacks wake it together, and those with nothing to watch do not run. |
| Speed under load | [scheduling](design/scheduling.md) | One estimate for each resource, and one rule for moving a stack. Stands: yes. |
| Speed under load | [servers-on-the-path](design/servers-on-the-path.md) | Beside the app's own pages, no step on a wake's critical path is over a tenth of it, but for the rebuild. Five ways to shorten the rest were timed, and none paid. Stands: yes. |
| Speed under load | [skeleton-side-by-side](design/skeleton-side-by-side.md) | A save gathers the pages that pack, and a page load buys them after some dozen faults. That takes a quarter of the faults off the longest chains. |
| Speed under load | [sleeping-through-noise](design/sleeping-through-noise.md) | A wake that served only probes, crawlers or monitors ends after a hundredth of the idle time, and teaches nothing about the next visitor. Stands: yes. |
| Speed under load | [slow-home](design/slow-home.md) | A claim that times out is withdrawn; a slow disk gives its stacks up. Stands: withdrawals; scheduling replaced the detectors. |
| Speed under load | [small-wakes-cpu](design/small-wakes-cpu.md) | No part is over a quarter of the nodes' time, and half of it is not the wake's own. A slower monitor thread saved 4% and no wait, and was left out. Stands: yes. |
| Speed under load | [starvation](design/starvation.md) | Any message shows that a node lives; a starved one refuses early. Stands: yes; some refusals are still late. |
| Speed under load | [stolen-processors](design/stolen-processors.md) | Steal in the last seconds foretells a slow wake, and the standby has another host. On machines with much of it, that halved the median and cut late wakes from 8 of 29 to 1 of 22. |
| Speed under load | [storm-roofline](design/storm-roofline.md) | The slowest wakes wait for a busy host, or for a chain of 1,100 to 2,000 reads that nothing predicts. Such a chain takes about twice its floor. Stands: yes. |
| Speed under load | [storm](design/storm.md) | A shelf for reads on a guess; wakes are offered to standbys. Stands: the ideas; paging-policy and scheduling replaced the rules. |
| Speed under load | [third-copy](design/third-copy.md) | A whole third copy from a boot until the next seal gives a first wake one more host to choose from. It was built, gained nothing on 18 calm machines, and does not fit their disks. A later run speaks for trying it after deploys alone. Stands: it is not in the product. |
| Speed under load | [threads-abreast](design/threads-abreast.md) | Threads that fault on one page share its read, and a page load may end before its records buy a stream. Go's page loads read about half as much. Stands: yes. |
| Speed under load | [wake-cpu](design/wake-cpu.md) | Where a wake's processor time went, and the first cuts. Stands: yes; cycle-overhead has newer figures. |
| Speed under load | [wake-roofline](design/wake-roofline.md) | The limits of a wake beside what was reached, and why the waits did not follow. Stands: yes; it lists what to try next. |
| Speed under load | [waves](design/waves.md) | Once clients had left a queue unanswered, a wave on their routes got only what the app could answer in time. That cured waves, and refused an app that had recovered. Stands: no. |
| Tests and measurements | [benchmark](design/benchmark.md) | A benchmark that checks every answer, and that each stack really sleeps. Stands: yes. |
| Tests and measurements | [cgroup-lock](design/cgroup-lock.md) | On a machine with many nodes, starts queued on the kernel's one cgroup lock, and takeovers missed their 10 s with idle processors. |
| Tests and measurements | [checker-kinds](design/checker-kinds.md) | Testers found losses and wrong answers that the checker could not have seen, because its load never did what they did. |
| Tests and measurements | [checker](design/checker.md) | Clients' histories are judged against each promise. Stands: yes. |
| Tests and measurements | [exact-replay](design/exact-replay.md) | Why the simulation overlays Go's runtime instead of passing a scheduler around, and how its time under the race detector was cut. |
| Tests and measurements | [excusing-starvation](design/excusing-starvation.md) | Why a missed deadline is excused only by time that the run's own processes lost, and three more gaps in the tests. |
| Tests and measurements | [fault-tests](design/fault-tests.md) | Real nodes are stopped at named steps. Stands: yes; scheduling replaced its rules for slow homes. |
| Tests and measurements | [fleet-share](design/fleet-share.md) | `fleet-share` gives each node a fleet's share of sleepers, awake stacks and names, on one machine or many, and slow requests keep their evidence. Stands: yes. |
| Tests and measurements | [manual](design/manual.md) | The README, the manual and the changelog went from 54,000 words to about half, by giving each fact one place. Stands: yes. |
| Tests and measurements | [paired-storms](design/paired-storms.md) | A seed repeats a storm for two programs, counts judge it, and each slow wait is split by its critical path. Stands: yes. |
| Tests and measurements | [promises-settled](design/promises-settled.md) | Where the manual contradicted itself, or promised less than was asked: what is fixed, what is a known issue, and what is a limit. Stands: yes. |
| Tests and measurements | [test-lanes](design/test-lanes.md) | Why `make test` compiles first and then runs three pinned lanes, with each package's time before and after. |
| The cluster and its front | [agreed-clock](design/agreed-clock.md) | One clock for each node, checked against up to four others, with a best guess, an earliest and a latest time. |
| The cluster and its front | [asking-the-app](design/asking-the-app.md) | A deploy needs an HTTP answer, from the front page if its files are new, and the platform's own calls follow redirects within the app. |
| The cluster and its front | [certificates-ahead](design/certificates-ahead.md) | The node that heads a shard of the directory renews the issued certificates in it, with no handshake and no wake. |
| The cluster and its front | [customers-dashboard](design/customers-dashboard.md) | The page lists a token's calls from `GET /v1/caller`, and reads what is audited only when asked. |
| The cluster and its front | [detection-and-builds](design/detection-and-builds.md) | The client turns a repository into a plan, and the node that has the upload carries it out before any stack is entered. |
| The cluster and its front | [directory-failures](design/directory-failures.md) | Stacks vouch for their domains, listings and recovery do with what answers, and slow nodes say so. Stands: yes. |
| The cluster and its front | [directory](design/directory.md) | Names live in 64 Raft shards. Stands: yes. |
| The cluster and its front | [even-placement](design/even-placement.md) | Each zone is an evenly spaced ring, new replicas go to the lightest mate, and load is evened out by replicas, bytes and wakes until it rests. |
| The cluster and its front | [evening-in-flight](design/evening-in-flight.md) | Images are weighed as they arrive, no replica is evened out while its stack gets a standby, and the taker of a move has the last word. Stands: yes, but only a model has measured it. |
| The cluster and its front | [first-deploys](design/first-deploys.md) | An app is shown the processors that its limits can use, and errors that the platform's rules cause are explained from the app's own output. |
| The cluster and its front | [founding](design/founding.md) | Seeds found a cluster only after `tidewell init`, as an empty disk proves nothing. Stands: yes. |
| The cluster and its front | [hand-over-in-the-log](design/hand-over-in-the-log.md) | Not built: a record with a deadline would bear a silent home for at most 2 s longer, and would make each real crash in a planned step slower. |
| The cluster and its front | [membership](design/membership.md) | Gossip on a ring, instead of memberlist. Stands: yes. |
| The cluster and its front | [offline-builds](design/offline-builds.md) | Each step of a fork's build gets either the app's variables or the network, and never both. |
| The cluster and its front | [one-deadline](design/one-deadline.md) | The waits under the promised 5 s are derived in one package, and three packages moved so that fewer areas import each other. |
| The cluster and its front | [openapi](design/openapi.md) | The file is generated from the route table and the Go types, and streams become JSON on the node that was called. |
| The cluster and its front | [order-of-deploys](design/order-of-deploys.md) | The deploy that began last stays, and a maintenance page sets no bar for the server that it stood in for. |
| The cluster and its front | [peer](design/peer.md) | Nodes dial each other on demand, and a stream is its own connection. Stands: yes. |
| The cluster and its front | [placement](design/placement.md) | A random node places a stack among its neighbours. Stands: but for the choice among them, and rebalancing. |
| The cluster and its front | [proxy](design/proxy.md) | Our own HTTP client, so that a request is sent once. Stands: yes. |
| The cluster and its front | [repair-brake](design/repair-brake.md) | Wide outages are waited out, new replicas leave the tenants room, and zones are spread again at repair's pace. |
| The cluster and its front | [request-log](design/request-log.md) | The node that passes an app's response on logs it, in batches, and an entry sends its own refusals to a replica. |
| The cluster and its front | [requests](design/requests.md) | What health checks, deploys, stops and half-closes mean. Stands: yes. |
| The cluster and its front | [rolling](design/rolling.md) | `roll` runs on the operator's side, asks the groups themselves whether a node can be spared, and two rolls change the cluster key. |
| The cluster and its front | [round-trips](design/round-trips.md) | Connections to the directory are kept, and a wake's ask rides in the TLS hello. Stands: yes. |
| The cluster and its front | [shard-window](design/shard-window.md) | Sixteen open changes on each node could keep a slow cluster busy with nothing but their repeats. |
| The cluster and its front | [status](design/status.md) | A failure is kept in the seal; a wake ends at its first answer. Stands: yes. |
| The cluster and its front | [terminal](design/terminal.md) | The node makes each command's terminal in a file system of its own, and the client goes raw only once the node has agreed. |
| The cluster and its front | [visitors-address](design/visitors-address.md) | Requests reach an app from a private address that it trusts as a proxy's, and that nothing takes for the machine's own. |
| The cluster and its front | [what-a-roll-waits-for](design/what-a-roll-waits-for.md) | Large stacks leave in turns, a stack that stays waits for no copy, and a late visit puts a renewal off. Stands: yes. |

## Runs

| Topic | Entry | In short |
|---|---|---|
| Memory | [breaking-pages](runs/breaking-pages.md) | No wrong page came. Whole loads had three outages, two failing tests, and had taken paging out of many others. Stands: yes. |
| Tests and measurements | [all-finds](runs/all-finds.md) | None of 237 testers' scripts shows a loss or a wrong answer. Seven are outdated, one showed a new way to a clean stop, since fixed, two show faults that `193cba1` has too, and a few fail when the machine stalls. |
| Tests and measurements | [bills-through-planned-steps](runs/bills-through-planned-steps.md) | Through a deploy, a roll, two drains and a stop of all nodes, `usage` equalled the count of 15,845 requests in every figure that a client can see. |
| Tests and measurements | [breaking-accounts](runs/breaking-accounts.md) | A model that wrote none of them found six faults and fixed them, and left two open. |
| Tests and measurements | [breaking-archive](runs/breaking-archive.md) | The archive gave seven wrong answers and `turn` one loss, all fixed before a release; forks' data held. |
| Tests and measurements | [breaking-builds](runs/breaking-builds.md) | A model that wrote none of it read the changed tests, and tried builds on real nodes: what went wrong was fixed. |
| Tests and measurements | [breaking-clocks](runs/breaking-clocks.md) | A second model tried the design on real nodes, and found an overwritten variable, stale answers, a replay and slow first wakes. |
| Tests and measurements | [breaking-deploys](runs/breaking-deploys.md) | A model that wrote none of these fixes tried them on real nodes, and found one loss, several wrong answers and one regression. |
| Tests and measurements | [breaking-durable-redis](runs/breaking-durable-redis.md) | A tester, a model, lost no acknowledged key of a durable cache, but lost missed calls, and whole caches on their way to durable. |
| Tests and measurements | [breaking-engine](runs/breaking-engine.md) | A second reader found a short write, a hang of the whole node and two kinds of needless clean stop in the new freeze. |
| Tests and measurements | [breaking-fleet](runs/breaking-fleet.md) | A tester, a model, found four ways for a moved domain to reach its old app, and reopened two bugs that had been closed while they still showed. |
| Tests and measurements | [breaking-forks](runs/breaking-forks.md) | A model that wrote none of them found two silent losses and six lesser faults on real nodes, and fixed them. |
| Tests and measurements | [breaking-format-6](runs/breaking-format-6.md) | Three new testers, all models, found 16 faults in the fixes, one of them a loss. Each has an entry, or is a stated cost. |
| Tests and measurements | [breaking-keeping](runs/breaking-keeping.md) | A tester who wrote none of the fixes, a model, found seven more losses of releases, images and caches, and none in files' times. |
| Tests and measurements | [breaking-life-cycle](runs/breaking-life-cycle.md) | A model that wrote none of it tried it on real nodes, and found no loss or wrong answer, two older outages and one boot too many. |
| Tests and measurements | [breaking-links-and-devices](runs/breaking-links-and-devices.md) | A tester, a model, tried both fixes on second inputs beside `193cba1`; one chain of links broke, and device numbers still change after a restart on a shared machine. |
| Tests and measurements | [breaking-log-and-folders](runs/breaking-log-and-folders.md) | The log of format 4 lost nothing. Persisted folders lost data in three ways, all fixed, and a timer's query now loses its race with the first request more often. |
| Tests and measurements | [breaking-points](runs/breaking-points.md) | A tester, a model, found two ways to lose points, and none to lose present data. |
| Tests and measurements | [breaking-pool-and-head-start](runs/breaking-pool-and-head-start.md) | A model that wrote none of them tried these on real nodes. An upgrade changed data without a word, threads got other cores, and an alarm was late: all are fixed. No confirmed write was lost under faults. |
| Tests and measurements | [breaking-repair-and-overload](runs/breaking-repair-and-overload.md) | A slowing upstream was taken for an overload, and repair's floor deleted a copy that had been kept. |
| Tests and measurements | [breaking-wakes](runs/breaking-wakes.md) | A tester, a model, found two weakened checks and a way to crowd a disk, and no wrong page. |
| Tests and measurements | [breaking-walls](runs/breaking-walls.md) | A tester, a model, tried visitors' addresses, memory kills, overlays, `/etc`, tunnels and images' hidden files; nearly all that broke was an update beneath an overlay. |
| Tests and measurements | [check-on-five-machines](runs/check-on-five-machines.md) | In 27 minutes of faults on separate machines `68dcb90` lost nothing, and missed three deadlines. |
| Tests and measurements | [cost-of-right-answers](runs/cost-of-right-answers.md) | Storms after the fixes of every known loss and wrong answer, timed in turn with that release. |
| Tests and measurements | [cost-since-62b2aab3](runs/cost-since-62b2aab3.md) | A wake's median has risen by about 17 ms, and its p99 is within the runs' spread. All 3,312 wakes gave the right answer. |
| Tests and measurements | [drafts-and-pacing-tested](runs/drafts-and-pacing-tested.md) | Some 230 sleeps, moves, stops, kills and power cuts gave no wrong page and no lost write, and showed one waste of disk. Stands: yes. |
| Tests and measurements | [earlier-figures](runs/earlier-figures.md) | Measurements of code that has since changed. |
| Tests and measurements | [earlier-finds](runs/earlier-finds.md) | Of 223 testers' scripts 207 say "right", 13 are outdated by a change that was meant, three are as at `193cba1`, and none shows another regression. |
| Tests and measurements | [eased-tests](runs/eased-tests.md) | CI now runs the quick scripts of open bugs, and the chaos tests can fail on nine more promises. Several eased tests are still looser than they were. |
| Tests and measurements | [figures-before-the-policy](runs/figures-before-the-policy.md) | The manual's figures up to `c14f7b6`, with CRIU's. |
| Tests and measurements | [figures-of-68dcb90](runs/figures-of-68dcb90.md) | The last runs of all scenarios, on one, three and four machines, beside `c14f7b6`; most targets were missed. |
| Tests and measurements | [figures-of-bd82166c](runs/figures-of-bd82166c.md) | At full size the mixed storm misses 500 ms: its p99 is 965 against `193cba1`'s 908, and one run refused 20 next requests. Its p50 and p90 are about a quarter lower. With large heaps alone, a fifth of the wakes miss it. Stands: yes. |
| Tests and measurements | [finds-at-8716d05b](runs/finds-at-8716d05b.md) | 80 of the 81 scripts that were run again say "right", and one could not run. The 14 scripts of the limits were run only by the author of their fixes. |
| Tests and measurements | [finds-at-fc8ec4ca](runs/finds-at-fc8ec4ca.md) | Of 360 scripts 347 say "right", 14 of them only at a later try. Eleven are outdated, and two report what is known and allowed. None shows a new loss, leak or wrong answer. |
| Tests and measurements | [fleet-on-old-terms](runs/fleet-on-old-terms.md) | No write was lost in either of two runs, and repair was in time. The second fell short by one slow wake. |
| Tests and measurements | [fleet-questions](runs/fleet-questions.md) | What one machine cannot say of the fleet, and the smallest set of machines for each question. |
| Tests and measurements | [fleet-recipe](runs/fleet-recipe.md) | The commands, sizes and times with which 3,000 nodes, 400,000 apps and the storm with machines killed were run. |
| Tests and measurements | [fleet-runs](runs/fleet-runs.md) | Many machines play one timetable; the earlier large runs. Stands: yes. |
| Tests and measurements | [fleet-share-of-1200](runs/fleet-share-of-1200.md) | On 48 machines 60 of 1,200 wakes missed, where 6 may. 34 were slow, 28 of them on a host that was short of processors; the others booted or were not cold. |
| Tests and measurements | [fleet-share-of-67b46f6b](runs/fleet-share-of-67b46f6b.md) | 1,200 wakes had a p99 of 439 ms, and 7 missed 500 ms, so the target is missed by one. Five of the seven were first wakes after a deploy, on two busy hosts each. |
| Tests and measurements | [fleet-share-of-d6f80b0b](runs/fleet-share-of-d6f80b0b.md) | 14 of 350 wakes missed 500 ms, where 1 in 200 may. None booted or broke a rule, and 13 ran on a host that was short of processors. |
| Tests and measurements | [fleet-share-on-machines](runs/fleet-share-on-machines.md) | With the true timers, 23 of 300 wakes missed 500 ms, against 20 of 90 before this round's work on the wake. The target is not met, and the tail is the hosts' steal. |
| Tests and measurements | [fleet-strict](runs/fleet-strict.md) | On 3,003 nodes, 15,015 stacks woke within a minute at a p99 of 988 ms. With 5% of the machines silent, 170 wakes missed, and every replica kept every write. Stands: yes. |
| Tests and measurements | [full-storm-of-6a19c98b](runs/full-storm-of-6a19c98b.md) | The slowest wakes of three runs took 371, 417 and 454 ms, against the release's 1,411, 1,052 and 1,072. That is too few wakes for a p99. |
| Tests and measurements | [full-storm-of-b413d424](runs/full-storm-of-b413d424.md) | No wake of 84 took over 500 ms, against 11 at `53947997`. That is two pairs, and too few for a p99. |
| Tests and measurements | [full-storm-of-c1282c40](runs/full-storm-of-c1282c40.md) | Late wakes fell from 20 to 7 of 126, and late next requests from 33 to none. The target is still missed, and the first full-size run of `fleet-share` failed. |
| Tests and measurements | [full-storm-of-fc916a87](runs/full-storm-of-fc916a87.md) | The fixes did not slow the wake, and every answer was right. The better tail may be only the host's steal. |
| Tests and measurements | [goodput](runs/goodput.md) | Held for a minute, twice the nodes' capacity cut their goodput to a third of its peak. No request failed and nothing booted. Stands: yes. |
| Tests and measurements | [last-check](runs/last-check.md) | In two checks of 141 minutes together, no write was lost and no answer was wrong. A `destroy` that a fault cuts short cannot be repeated, which ended the final code's faults early. |
| Tests and measurements | [long-check](runs/long-check.md) | Thirty minutes of faults under an outside checker lost nothing, and found one cause of boots. Stands: yes. |
| Tests and measurements | [long-tests-after-3390b2de](runs/long-tests-after-3390b2de.md) | Of about 120 long tests, 89 passed, three of them once they were mended. The others were not run to their end, so `make test-long` has still never passed whole. |
| Tests and measurements | [long-tests-again](runs/long-tests-again.md) | No loss and no wrong answer was reported, but seven tests failed on a swamped machine. All have passed since, two of them after a change. |
| Tests and measurements | [long-tests-at-4fd2b377](runs/long-tests-at-4fd2b377.md) | All 54 fuzzers and 87 long tests passed, and none showed a loss or a wrong answer. One test was outdated, two missed `takeover` on a swamped machine, and 23 were not run to their end. |
| Tests and measurements | [long-tests](runs/long-tests.md) | No loss and no wrong answer; two broken tests were mended, one small bug was found, and `make test-long` has not passed as a whole. |
| Tests and measurements | [mid-round-check](runs/mid-round-check.md) | In 76 minutes of faults, planned steps and an upgrade, `0cdd2975` lost nothing and gave no wrong answer. On an overloaded machine it missed most deadlines, and planned steps refused requests. |
| Tests and measurements | [mixed-storm-of-0c2204c0](runs/mixed-storm-of-0c2204c0.md) | The target is missed: the p99 is 3,052 ms, with a p50 of 102, and two wakes were refused. The three runs had a p99 of 638, 24,036 and 341; in the second the host took 450 s from the machine's cores. Stands: yes. |
| Tests and measurements | [neighbours-and-stops](runs/neighbours-and-stops.md) | Quiet neighbours failed no request beside a build, an import or twenty writers, but did in a storm that needs three times the memory. A stop with five stacks of 1 GB refuses nothing. One with 300 small ones boots nothing, but refuses if the other nodes are short of processors. |
| Tests and measurements | [peers-of-441b5d3e](runs/peers-of-441b5d3e.md) | A Node stack with 1 GB of heap wakes in 73 ms on a route that it knows, and in 202 on a new one. CRIU restores such a process in 382 ms lazily and 728 eagerly. The goal of five times the best peer is missed on like work: it is 1.9. Stands: yes. |
| Tests and measurements | [planned-steps-again](runs/planned-steps-again.md) | In 21 minutes of planned steps on an overloaded machine no write was lost and no answer was wrong, but every run refused requests and one lost caches. Also why `test/chaos` runs two clusters at a time. |
| Tests and measurements | [promises-at-004b184f](runs/promises-at-004b184f.md) | None of 325,459 acknowledged writes was lost or doubled, and no answer was stale. Every load missed `wake-time`, and the first run other deadlines too. |
| Tests and measurements | [promises-at-1bb02dc5](runs/promises-at-1bb02dc5.md) | None of 142,648 acknowledged writes was lost or doubled, and no answer was stale. An earlier find showed a new loss of a cache, since fixed. Starved nodes missed deadlines, and two outages had other causes. |
| Tests and measurements | [promises-at-fc8ec4ca](runs/promises-at-fc8ec4ca.md) | None of 213,341 acknowledged writes was lost or doubled, and no answer was stale. Of 44 promises only `wake-time` was broken. The mixed faults ended themselves after 19 of their 30 minutes. |
| Tests and measurements | [replaced-tests](runs/replaced-tests.md) | A second reading of the fault tests that changed since `193cba1`, and of the tests that went. |
| Tests and measurements | [review](runs/review.md) | The code is read against what it relies on. |
| Tests and measurements | [rolls-meet-faults](runs/rolls-meet-faults.md) | In 45 meetings the roll ordered no restart that it could have known to be harmful, never ended with 0, and no write was lost. The first run found two bugs. |
| Tests and measurements | [rush-on-machines](runs/rush-on-machines.md) | On local disks a node keeps every promise at ten times the fleet's rate of wakes, and first misses the 500 ms at about thirty times. On a disk of 3,000 requests a second it misses them at the fleet's own rate, and refuses beside a renewal. |
| Tests and measurements | [scenarios-beside-53947997](runs/scenarios-beside-53947997.md) | The true `full-storm` has 3 of 126 wakes over 500 ms, against the release's 22. `sweep` and `failover` meet their targets in short forms, `small` misses 500 ms for want of processors, and `slow-disk`'s median is 0.72 of the release's where it must be 0.6. Stands: yes. |
| Tests and measurements | [second-reading-since-3674944e](runs/second-reading-since-3674944e.md) | A model that wrote none of the changes found four that were less strict. All four are undone. |
| Tests and measurements | [second-reading-since-9b5a014c](runs/second-reading-since-9b5a014c.md) | A model that wrote none of the changes found seven that were less strict, of which five are undone, and six bugs closed too early, all since reopened or fixed. |
| Tests and measurements | [second-reading](runs/second-reading.md) | Verdicts on the changes to tests, checkers and product code that followed the runs on a slow machine. |
| Tests and measurements | [simulation-of-swaps](runs/simulation-of-swaps.md) | No seed lost a write or failed to heal. Three seeds of planned steps lost a cache, which led to two fixes. |
| Tests and measurements | [small-failover-sweep](runs/small-failover-sweep.md) | Sweeps of 256 MB take a quarter of the extra time, a failover meets its deadlines as before, and two cores gain only in the tail. Stands: yes. |
| Tests and measurements | [stock-debian](runs/stock-debian.md) | What broke on Debian 13. |
| Tests and measurements | [storms-beside-193cba1](runs/storms-beside-193cba1.md) | The light and the varied storm take a quarter less at p50 and p90; the light storm's tail and the storm of large heaps are no better. Stands: yes; storms-of-ff301f88 has newer figures. |
| Tests and measurements | [storms-of-67b46f6b](runs/storms-of-67b46f6b.md) | In short forms on a noisy host, `full-storm` is quicker than at `3674944e`. `mixed-storm` and `small` are not shown to be no worse: one run of the first refused 11 requests while reads were slow, and one of the second was slower. Stands: yes. |
| Tests and measurements | [storms-of-ff301f88](runs/storms-of-ff301f88.md) | The quick mixed storm's p99 is 344 ms against 486; large heaps still miss 500 ms, and their slowest next requests got worse. Stands: yes; figures-of-bd82166c has the full-size runs. |
| Tests and measurements | [testers-of-004b184f](runs/testers-of-004b184f.md) | Three testers, all models, showed 17 bugs, and none lost a write from a running cluster. Testers of the fixes then showed 28 more, about half of them the fixes' own. |
| Tests and measurements | [testers-of-07dca7de](runs/testers-of-07dca7de.md) | Three models that wrote none of the code tried `07dca7de` on real nodes for an hour each. The log lost no confirmed write; the losses were in images and the archive. |
| Tests and measurements | [testers-of-12867e1b](runs/testers-of-12867e1b.md) | A model who wrote none of the code tried the newest features beside sleeps, kills, releases, rewinds, forks, restores, roles and an upgrade. No row or file was lost, and nothing leaked. |
| Tests and measurements | [testers-of-3390b2de](runs/testers-of-3390b2de.md) | Three models tried `3390b2de`, and five tried the fixes that followed. They had 27 finds, of which 12 came from those fixes. One of the 12 lost a confirmed write. |
| Tests and measurements | [testers-of-5ca15c95](runs/testers-of-5ca15c95.md) | Three testers, all models, showed 12 bugs, and none lost a synchronous commit from a running cluster. Testers of the fixes showed five regressions and eight older bugs. |
| Tests and measurements | [testers-of-62b2aab3](runs/testers-of-62b2aab3.md) | Three testers, all models, showed one new loss and sixteen known faults, and reached only a small share of their parts. |
| Tests and measurements | [testers-of-a942fbd6](runs/testers-of-a942fbd6.md) | Three testers, all models, showed 25 bugs, and none lost a write from a running cluster. Testers of the fixes then showed 20 more, most of them the fixes' own. |
| Tests and measurements | [testers-of-bcf0f1e4](runs/testers-of-bcf0f1e4.md) | Three testers, all models, wrote 24 scripts that showed 22 bugs. Four had come with that commit's own fixes, among them a frozen node and a lost file. |
| Tests and measurements | [testers-of-cc730220](runs/testers-of-cc730220.md) | Models who wrote none of the code tried the new rules for sites, deploys and timed work. Most finds were the fixes' own regressions. |
| Tests and measurements | [testers-of-maintenance](runs/testers-of-maintenance.md) | A model that wrote none of the code read it and tried it on real nodes. No confirmed write was lost; the finds were at the edges of a demotion. |
| Tests and measurements | [testers-of-the-fixes](runs/testers-of-the-fixes.md) | Models that wrote none of the code read the fixes and tried them on real nodes for half an hour each. Most of what they found was new, and one find lost data. |
| Tests and measurements | [three-unseen-apps](runs/three-unseen-apps.md) | Parse Server, MediaWiki and Tryton wake on new routes with no fault on the disk. They are held for about 100 ms, and the rest is mostly their own work. Stands: yes. |
| Tests and measurements | [two-suspects](runs/two-suspects.md) | Gitea's queues come from a load at its capacity, and `3674944e` has them too. On a crawling disk the old and the new door refuse the same wakes, in a model. Stands: yes. |
| Tests and measurements | [unreleased-work](runs/unreleased-work.md) | What the fixes, features and tuning of `fc0d8ab` taught. It was not released. |
| Tests and measurements | [variety-before-the-speed-work](runs/variety-before-the-speed-work.md) | With full-size heaps the slowest tenth takes 389 ms, about twice its limit, and 987 when each core is taken a quarter of the time. Redmine's whole load and the faults of a forked Ruby make most of it. The fixes since `3674944e` cost no time that shows on a calm host. Stands: yes. |
| Tests and measurements | [variety-of-67b46f6b](runs/variety-of-67b46f6b.md) | The slowest tenth takes 0.80 of `3674944e`'s time on a calm host and 1.16 with steal, so the aim of 0.7 is missed. Next requests keep under 500 ms at p99 when calm, and not with steal. Stands: yes. |
| Tests and measurements | [variety-of-d6f80b0b](runs/variety-of-d6f80b0b.md) | Over 13 kinds of app the median wake is 0.85 to 0.91 of the release's, and 4 of 117 wakes took over 500 ms, against 7. The target of the time awake plus 300 ms is missed in two runs of three. Stands: yes. |
| Tests and measurements | [what-the-fixes-cost](runs/what-the-fixes-cost.md) | The fixes since `5369cf9` are kept at their cost, which is timed against that release. Stands: yes. |
| Tests and measurements | [what-whole-loads-cost](runs/what-whole-loads-cost.md) | With heaps of 128 MB and less, a lone wake, a burst and a slow disk are 1.6 to 2 times slower at the median than in `193cba1`. Stands: yes. |
| Tests and measurements | [whole-fleet](runs/whole-fleet.md) | 15,000 stacks woke within a minute on 3,000 nodes with 400,000 apps: no write was lost with 13 machines killed, and p99 was 923 ms, or 1,755 with the kill. Stands: yes; fleet-strict is a later run, on stricter terms. |
| Tests and measurements | [whole-or-paged](runs/whole-or-paged.md) | In a light storm, whole loads cut the median to 0.7 of paging alone, and do not shorten the slowest wake. Stands: yes. |

## Bugs

One entry for each cause, worst first. Rank A is lost data and security holes; B is wrong answers, holes between tenants and crashes of a node; C is outages, delays and lost work.
A "known bug" with a number was on record before testers went through `5369cf9`. An open bug's scripts are in [test/known](../test/known), and a fix replaces them with a Go test.
A closed one needed no fix, or has none and is a stated limit.

### Open

| Entry | Rank | Bug | Status |
|---|---|---|---|
| [removed-pair-takes-writes](bugs/open/removed-pair-takes-writes.md) | A | Two removed nodes that still run, cut off together, acknowledge writes that the app then lacks. | open |
| [resumed-snapshot-forks](bugs/open/resumed-snapshot-forks.md) | A | A machine that is resumed from a snapshot of its disk and its memory can lose acknowledged writes, unless its clock gives it away. | open |
| [fork-splits-discard](bugs/open/fork-splits-discard.md) | B10 | After a wake, a child that is forked during another thread's `MADV_DONTNEED` of several mappings can find only some of them emptied. | open |
| [mremap-after-wake](bugs/open/mremap-after-wake.md) | B10 | `mremap` fails with `EFAULT` on a range of which one part was mapped before a sleep and another after it, and may by then have moved the first part. | open |
| [cpu-clocks-run-back](bugs/open/cpu-clocks-run-back.md) | B | CPU clocks start from zero at each wake. | partly fixed |
| [damaged-release-is-served](bugs/open/damaged-release-is-served.md) | B | A running or sleeping app reads a damaged file of its release until the daily check or its next boot. | open |
| [file-numbers-change](bugs/open/file-numbers-change.md) | B | Pipes, sockets and files outside `/data` can get new device or inode numbers at a wake. | open |
| [freeze-leaves-traces](bugs/open/freeze-leaves-traces.md) | B | A freeze can, rarely, undo a thread's `sched_setaffinity`, cut a blocking write, or leave `EINTR` in a call. | open |
| [image-deploy-breaks-lock](bugs/open/image-deploy-breaks-lock.md) | B | A command's lock in `/tmp` keeps no later command out once a new container image is deployed, if that image has a file in `/tmp`. | open |
| [timers-are-waited-for-briefly](bugs/open/timers-are-waited-for-briefly.md) | B | A request can get an expired value if a due timer needs over 200 ms of processor time, or over 2 s. | open |
| [few-nodes-cannot-start](bugs/open/few-nodes-cannot-start.md) | C1 | After all nodes have stopped, a stack is not served until half of its nodes' neighbours are back too. | open |
| [image-held](bugs/open/image-held.md) | C4 | A node can hold on to an image for minutes. | open |
| [starved-node-boots](bugs/open/starved-node-boots.md) | C5 | A node that is starved for 1.5 s makes awake stacks boot with an empty cache. | partly fixed |
| [takeover-on-a-swamped-machine](bugs/open/takeover-on-a-swamped-machine.md) | C5 | A stack that is taken over by a swamped machine can be silent for over 10 s. | partly fixed |
| [forks-killed](bugs/open/forks-killed.md) | C6 | After a wake, a long chain of children that each fork the next can be killed for memory although they only read. | partly fixed |
| [large-mapping-wakes-slowly](bugs/open/large-mapping-wakes-slowly.md) | C9 | An app that maps a very large file of a shared folder whose times are whole seconds, as in a system image, wakes slowly the first time after its machine has rebooted. | partly fixed |
| [late-refusals](bugs/open/late-refusals.md) | C9 | A starved node can refuse a request later than the promised 5 s, or with a 502 or 504. | partly fixed |
| [refusals-without-fault](bugs/open/refusals-without-fault.md) | C9 | With no fault in force, a request that waits over 4.5 s for an app to boot is refused, and one check saw refusals that nobody has explained. | partly fixed |
| [shared-memory-wakes-slowly](bugs/open/shared-memory-wakes-slowly.md) | C9 | An app with hundreds of megabytes of shared memory can take over 500 ms to wake, since all of it is loaded. | open |
| [slow-takeover](bugs/open/slow-takeover.md) | C9 | A takeover can take longer than the promised 10 s if the other replica has missed a large import, or if kept files must be fetched. | partly fixed |
| [starved-hand-over-refuses](bugs/open/starved-hand-over-refuses.md) | C9 | On a machine that is short of processor time, a drain, a restart or `prepare-reboot` can refuse or break off requests, and boot a stack that it should have handed over. | partly fixed |
| [unanswered-in-chaos](bugs/open/unanswered-in-chaos.md) | C9 | Under mixed faults, requests have gone unanswered for 45 s. | partly fixed |
| [wake-target-missed](bugs/open/wake-target-missed.md) | C9 | Wakes in a storm miss the target of 500 ms at p99, and the requests that follow them can be refused. | open |
| [tests-fail-under-load](bugs/open/tests-fail-under-load.md) | C11 | Some tests can fail on a very busy machine. | partly fixed |
| [deep-storm-stalls-node](bugs/open/deep-storm-stalls-node.md) | C | A storm that needs three times the nodes' memory can stall a node, and boot a quiet app. | open |
| [drain-holds-a-stack](bugs/open/drain-holds-a-stack.md) | C | A drain that meets a sleep and a move of one stack can hold its requests for almost 7 s. | open |
| [filling-disk-empties-cache](bugs/open/filling-disk-empties-cache.md) | C | An awake app whose home's disk fills within seconds moves as after a crash, with an empty cache. | partly fixed |
| [full-lone-node-boots](bugs/open/full-lone-node-boots.md) | C | On a single node whose disk something else has filled, an awake app that writes is stopped, and boots with an empty cache once there is room. | open |
| [h2-answer-waits-for-upload](bugs/open/h2-answer-waits-for-upload.md) | C | Over HTTP/2, an answer below 300 does not end while the app keeps its connection and has stopped reading the upload. | open |
| [held-sync-interrupted](bugs/open/held-sync-interrupted.md) | C | A signal whose handler lacks `SA_RESTART` can make `syncfs` or `sync_file_range` fail with `EINTR`. | open |
| [joining-node-speaks-no-tls](bugs/open/joining-node-speaks-no-tls.md) | C | A node that waits for its cluster, or reaches no copy of a shard, fails the handshake, where it should answer 503, for a name whose issued certificate it has never served. | partly fixed |
| [jvm-agent-upsets-scripts](bugs/open/jvm-agent-upsets-scripts.md) | C | A start script fails if it has the JVM archive its classes, or reads only the first line of `java -version`. | partly fixed |
| [jvm-chores-slow-first-wake](bugs/open/jvm-chores-slow-first-wake.md) | C | A JVM's first wake waits for the JVM's own timed chores, which can take over 500 ms on a busy node. | partly fixed |
| [killed-celery-worker-strands-tasks](bugs/open/killed-celery-worker-strands-tasks.md) | C | The tasks that a killed Celery worker held can wait for an hour. | partly fixed |
| [late-holder-boots](bugs/open/late-holder-boots.md) | C | After a whole cluster's start, an app can boot instead of waking if a request comes before the only node with its image is ready. | partly fixed |
| [leftovers-kill-long-command](bugs/open/leftovers-kill-long-command.md) | C | While one command runs on, the files that ended ones left in `/tmp` count against the commands' memory, and can get any of them killed. | open |
| [limit-outlasts-overload](bugs/open/limit-outlasts-overload.md) | C | After an overload, long polls can go on being refused, above all if more come each second than the overloaded route could answer. | partly fixed |
| [limit-starves-uneven-app](bugs/open/limit-starves-uneven-app.md) | C | An overloaded app with very uneven answers is limited to less than it can do. | partly fixed |
| [limit-wanders-beside-slow-route](bugs/open/limit-wanders-beside-slow-route.md) | C | Beside a slow route, an app is now and then still slow two seconds after its overload. | open |
| [long-poll-holds-stop-first-deploy](bugs/open/long-poll-holds-stop-first-deploy.md) | C | A deploy that stops the old version first can refuse requests for up to 30 s, if they share a long poll's route or slow ones come on ever new routes. | partly fixed |
| [many-files-slow-swap](bugs/open/many-files-slow-swap.md) | C | A restore can refuse requests for a few seconds if the top of `/data` has 20,000 names. | partly fixed |
| [many-replicas-idle-cost](bugs/open/many-replicas-idle-cost.md) | C | A node with 40,000 replicas is not idle while it sweeps. | partly fixed |
| [outage-costs-scheduled-calls](bugs/open/outage-costs-scheduled-calls.md) | C | A crash during a scheduled call, or an outage of over 5 minutes, can cost calls. | open |
| [php-sessions-pile-up](bugs/open/php-sessions-pile-up.md) | C | Expired sessions of the node's PHP that hold data pile up to 60,000, and slow wakes. | partly fixed |
| [pool-grows](bugs/open/pool-grows.md) | C | Requests that clients keep open to an app that answers none pile up for over a minute, or until they take 40% of the node's memory or half of its file descriptors. | partly fixed |
| [rare-memory-calls-fail](bugs/open/rare-memory-calls-fail.md) | C | `MREMAP_DONTUNMAP` and `SHM_REMAP` fail, and after a wake so does `mremap` on what is taken for V8's heap. | open |
| [reboot-waits-for-dead-node](bugs/open/reboot-waits-for-dead-node.md) | C | An app answers 503 until `remove` if one of its nodes dies while another reboots, or shortly before another crashes. | partly fixed |
| [request-fails-unretryably](bugs/open/request-fails-unretryably.md) | C | A request whose home dies, or that meets a damaged page with no second copy, fails and is not safe to repeat. | open |
| [roll-holds-busy-apps](bugs/open/roll-holds-busy-apps.md) | C | A roll of reboots can hold a busy app's requests for up to 5 s, and a visitor who meets the renewal of a sleeper that is connected to an outdated server waits for its boot. | partly fixed |
| [slow-app-is-swamped](bugs/open/slow-app-is-swamped.md) | C | An app with slow answers is sent far too much before its overload shows. | partly fixed |
| [slow-outbound-call-is-reset](bugs/open/slow-outbound-call-is-reset.md) | C | A sleep resets an outbound call that no request or job waits for, if it takes over 60 s or passes for a keepalive. | open |
| [socket-in-shared-folder](bugs/open/socket-in-shared-folder.md) | C | A Unix socket in a shared folder refuses connections unless it is shared by itself. | partly fixed |
| [some-databases-get-no-backup](bugs/open/some-databases-get-no-backup.md) | C | A database gets no backup if it has `CONNECTION LIMIT 0`, or if a generated column or an ambiguous name needs a search path that only its sessions set. | partly fixed |
| [some-programs-get-no-image](bugs/open/some-programs-get-no-image.md) | C | A program that stays in a large blocking write, or that like Deno keeps SQLite open in `/tmp`, loses its memory at each sleep. | open |
| [stalled-client-holds-much](bugs/open/stalled-client-holds-much.md) | C | A client that stops reading can hold a connection, and keep its stack awake, for an hour. | partly fixed |
| [stalled-disk-looks-like-overload](bugs/open/stalled-disk-looks-like-overload.md) | C | When the disks of all of an app's replicas stall for seconds, its requests are refused as an overload, those that need no disk too if they take over a quarter as long as those that wait for it. | partly fixed |
| [starved-node-sleeps-late](bugs/open/starved-node-sleeps-late.md) | C | On a node that is starved of processor time, an order to sleep can fail, and an idle app sleeps late. | open |
| [stat-reads-escape-cpus](bugs/open/stat-reads-escape-cpus.md) | C | After a wake, an app that keeps reading `/proc/PID/stat` costs its node processor time outside the app's `--cpus`. | open |
| [stop-can-empty-cache](bugs/open/stop-can-empty-cache.md) | C | A planned stop empties a volatile cache that cannot save its keys, and so does a wake under a full parent cgroup. | open |
| [stop-outruns-wakes](bugs/open/stop-outruns-wakes.md) | C | An orderly stop with 300 awake stacks handed them over faster than they woke, and requests were refused. | partly fixed |
| [temp-files-spoil-wakes](bugs/open/temp-files-spoil-wakes.md) | C | An app that holds a named temporary file after making very many wakes slowly, or boots. | partly fixed |
| [tenant-passes-disk](bugs/open/tenant-passes-disk.md) | C | A tenant can pass `--disk` with PostgreSQL's catalogs, transaction records and WAL, or briefly in a build. | partly fixed |
| [tracking-client-slows-wake](bugs/open/tracking-client-slows-wake.md) | C | An app whose Redis client caches even a few keys can take over 500 ms to wake, if Redis has some 500,000 keys and one of them has an expiry. | open |
| [upload-pins-hung-home](bugs/open/upload-pins-hung-home.md) | C | If the home's disk hangs in a write of over 1 MiB while the other two are busy, the app is down for 15 s or more. | partly fixed |
| [waits-end-late](bugs/open/waits-end-late.md) | C | `sigtimedwait` and `semtimedop` can end late after a sleep, and now and then so can `poll` and `usleep`. | partly fixed |
| [wakes-collapse-in-overload](bugs/open/wakes-collapse-in-overload.md) | C | When wakes keep coming faster than a node's processors can serve them, it answers only a third of what it could. | open |
| [waves-lose-the-limit](bugs/open/waves-lose-the-limit.md) | C | An overload that comes in waves can leave an app working only for clients who have left. | open |
| [writers-have-no-hard-bound](bugs/open/writers-have-no-hard-bound.md) | C | Beside many apps that write flat out, a node takes more than its 450 MB. | partly fixed |

### Fixed

| Entry | Rank | Bug | Status |
|---|---|---|---|
| [failed-read-cuts-wal](bugs/fixed/failed-read-cuts-wal.md) | A1 | One damaged sector on one disk made PostgreSQL cut its WAL on all three replicas. | fixed |
| [sqlite-device-number](bugs/fixed/sqlite-device-number.md) | A2 | SQLite in `/data` was corrupted by two sleeps, because the volume's device number changed. | fixed |
| [dots-destroy-app](bugs/fixed/dots-destroy-app.md) | A3 | `tidewell domains remove shop ..` destroyed the app, and exited with 0. | fixed |
| [backup-beside-rename](bugs/fixed/backup-beside-rename.md) | A4 | A backup beside a rename said "saved" with data of no one moment | fixed |
| [backup-lacks-data](bugs/fixed/backup-lacks-data.md) | A4 | A backup said "saved" with an empty table, an empty dump or half of `/data` | fixed |
| [commit-covers-too-little](bugs/fixed/commit-covers-too-little.md) | A5 | A default SQLite commit, or a write before another file's `fsync`, was rolled back when the home died. | fixed |
| [sync-cut-short](bugs/fixed/sync-cut-short.md) | A5 | A signal could end `sync()` before it had done anything, and C's `sync` does not say so. | fixed |
| [name-reaches-old-stack](bugs/fixed/name-reaches-old-stack.md) | A6 | Two databases could take writes under one name, and a name's next owner could read the last one's data. | fixed |
| [moved-domain](bugs/fixed/moved-domain.md) | A7 | Requests for a domain that had moved, and their writes, went to its former app. | fixed |
| [restore-excludes-nobody](bugs/fixed/restore-excludes-nobody.md) | A8 | A restore killed the app for good, lost files or later commits, or took effect after it had failed | fixed |
| [cut-diff-splits-volumes](bugs/fixed/cut-diff-splits-volumes.md) | A9 | After a catch-up was cut, `recover` gave a new `/data` with an old database, and lost later writes | fixed |
| [drain-loses-release](bugs/fixed/drain-loses-release.md) | A9 | Drains that succeeded, or repairs in a row, could leave no replica with an app's code. | fixed |
| [drain-of-down-node](bugs/fixed/drain-of-down-node.md) | A9 | `drain` said that a down node "holds nothing" while it held the only copies of acknowledged rows. | fixed |
| [drains-at-once](bugs/fixed/drains-at-once.md) | A9 | Drains that started together all passed the check for three other nodes, and new apps got one copy. | fixed |
| [stale-replica](bugs/fixed/stale-replica.md) | A9 | A replica that was replaced while its node was away stayed for ever, blocked that node's drain, and could be chosen by `recover`. | fixed |
| [cloned-node](bugs/fixed/cloned-node.md) | A10 | Two running copies of one disk both voted. | fixed |
| [last-write-damaged](bugs/fixed/last-write-damaged.md) | A10 | Damage to a log's last write and to its echo read as a torn write, and the replica still voted | fixed |
| [nothing-scrubs](bugs/fixed/nothing-scrubs.md) | A10 | Damage to blocks that no program reads could add up unseen, until no replica had a good copy. | fixed |
| [old-disk-picks-witnesses](bugs/fixed/old-disk-picks-witnesses.md) | A10 | A node on an old disk, or without its list of nodes, vouched for itself. | fixed |
| [second-cluster](bugs/fixed/second-cluster.md) | A10 | A first node that was drained, wiped and started again founded a second cluster. | fixed |
| [unseen-rollback](bugs/fixed/unseen-rollback.md) | A10 | A node that is put back to a snapshot of its whole disk can lose acknowledged writes, if the only neighbour that knows better is down. | fixed |
| [upload-outlives-request](bugs/fixed/upload-outlives-request.md) | A11 | An upload that was answered 202 was cut, a broken one looked whole, and an upgraded connection lost its end | fixed |
| [deploy-loses-job](bugs/fixed/deploy-loses-job.md) | A12 | A deploy or restart lost a running Sidekiq job | fixed |
| [files-change-in-sleep](bugs/fixed/files-change-in-sleep.md) | A13 | After a sleep, stores into a mapping went to another file, and a nameless file of `/data` had become memory. | fixed |
| [backup-does-not-restore](bugs/fixed/backup-does-not-restore.md) | A14 | A backup that was "saved" did not restore | fixed |
| [backup-follows-app-settings](bugs/fixed/backup-follows-app-settings.md) | A14 | A backup that was "saved" restored other characters, other generated values or an unfilled view | fixed |
| [absent-founder-cannot-vote](bugs/fixed/absent-founder-cannot-vote.md) | A | An app that was made while a node was down did not survive one more fault. | fixed |
| [any-exit-gave-redis-file-up](bugs/fixed/any-exit-gave-redis-file-up.md) | A | `deploy --redis volatile` threw away a file that loads | fixed |
| [app-founded-again](bugs/fixed/app-founded-again.md) | A | An app that had no quorum could be founded again, empty, under its own ID. | fixed |
| [app-json-sample-goes-live](bugs/fixed/app-json-sample-goes-live.md) | A | A sample password from `app.json` went live, a required blank was skipped, and an add-on's name was dropped. | fixed |
| [app-without-history-not-archived](bugs/fixed/app-without-history-not-archived.md) | A | An app with `--history none` was not archived. | fixed |
| [archive-damage-shows-late](bugs/fixed/archive-damage-shows-late.md) | A | Damage in the archive showed only at a restore, and a lost object only after an hour. | fixed |
| [archive-deletes-rival-history](bugs/fixed/archive-deletes-rival-history.md) | A | A stack that went back made the archive hide its newer data, and delete it a day later | fixed |
| [archive-forgets-what-was-lost](bugs/fixed/archive-forgets-what-was-lost.md) | A | After `recover`, the archive forgot the apps, domains and tokens that were lost | fixed |
| [archive-lag-lost-with-home](bugs/fixed/archive-lag-lost-with-home.md) | A | A crash or a move left writes out of the archive, with no lag shown | fixed |
| [backup-across-refork](bugs/fixed/backup-across-refork.md) | A | A backup held one app's rows and another's files. | fixed |
| [backup-across-rewind](bugs/fixed/backup-across-rewind.md) | A | A backup beside a rewind succeeded, and lacked files | fixed |
| [backup-lacks-generated-key](bugs/fixed/backup-lacks-generated-key.md) | A | A backup lacked the key that `deploy` had made, so restored data could not be read. | fixed |
| [bare-note-destroys-origin](bugs/fixed/bare-note-destroys-origin.md) | A | A note that only a copy was destroyed could get the stack itself deleted. | fixed |
| [build-cache-keeps-built-code](bugs/fixed/build-cache-keeps-built-code.md) | A | A deploy ran the last build's code, or a destroyed app's. | fixed |
| [build-cache-passes-on](bugs/fixed/build-cache-passes-on.md) | A | A name's next owner got the last one's build. | fixed |
| [build-leaves-its-folder](bugs/fixed/build-leaves-its-folder.md) | A | A build could overwrite or read any file of its node. | fixed |
| [built-site-hides-server](bugs/fixed/built-site-hides-server.md) | A | A built site published the PHP among its assets, or took the place of the server beside it. | fixed |
| [cgroup-outlives-tenant](bugs/fixed/cgroup-outlives-tenant.md) | A | An app got a cgroup with an earlier tenant's counters and cached files. | fixed |
| [closed-connection-loses-bytes](bugs/fixed/closed-connection-loses-bytes.md) | A | Some minutes after a wake, most unread bytes of a closed TCP connection were gone. | fixed |
| [copied-database-gets-journal](bugs/fixed/copied-database-gets-journal.md) | A | A deploy put a developer's SQLite journal beside the live database. | fixed |
| [crash-loses-sidekiq-job](bugs/fixed/crash-loses-sidekiq-job.md) | A | A crash loses the job that Sidekiq is running. | closed |
| [cut-demotion-needs-recover](bugs/fixed/cut-demotion-needs-recover.md) | A | A demotion that a hand-over cuts short leaves a pair that `remove` cannot save, and `recover` then empties a durable cache. | fixed |
| [cut-keeper-stops-roster](bugs/fixed/cut-keeper-stops-roster.md) | A | If the roster's keeper alone could not reach the store, no node wrote the roster. | fixed |
| [damage-never-rechecked](bugs/fixed/damage-never-rechecked.md) | A | Replicas that had all been marked as damaged stayed so for good, though their data was whole. | fixed |
| [damaged-point-stops-copies](bugs/fixed/damaged-point-stops-copies.md) | A | A bad block in an old point kept a last replica from being copied or recovered. | fixed |
| [damaged-release-archived](bugs/fixed/damaged-release-archived.md) | A | A damaged release was archived as it was, and the app could not be restored | fixed |
| [data-holds-other-volumes](bugs/fixed/data-holds-other-volumes.md) | A | An image that served or swept its `/data` published or deleted its other volumes. | fixed |
| [demotion-beside-full-disk](bugs/fixed/demotion-beside-full-disk.md) | A | A demotion beside a full or short disk leaves two good disks without a quorum. | fixed |
| [destroy-not-fenced](bugs/fixed/destroy-not-fenced.md) | A | A node that had been paused or cut off could delete a live app from every replica. | fixed |
| [destroy-on-full-disks-not-fenced](bugs/fixed/destroy-on-full-disks-not-fenced.md) | A | If disks commit nothing and the home is cut off in a `destroy`, the app could serve again, and was deleted when the cut healed. | fixed |
| [dotenv-turns-on-development](bugs/fixed/dotenv-turns-on-development.md) | A | A laptop's `.env` turned development mode on in production. | fixed |
| [drain-forgets-waiting-point](bugs/fixed/drain-forgets-waiting-point.md) | A | After a drain, nobody uploaded a sleeping app's waiting point for ten minutes. | fixed |
| [durable-switch-loses-keys](bugs/fixed/durable-switch-loses-keys.md) | A | A deploy that made Redis durable emptied it if the home's disk was short. | fixed |
| [earlier-point-ends-suspension](bugs/fixed/earlier-point-ends-suspension.md) | A | An earlier point of a suspended app came back from the archive running. | fixed |
| [earlier-release-starts](bugs/fixed/earlier-release-starts.md) | A | An earlier release started on a folder that a later one had written | fixed |
| [empty-app-flag-covers-all](bugs/fixed/empty-app-flag-covers-all.md) | A | `tokens create --app ''` made a token for all of an account's apps. | fixed |
| [express-script-is-published](bugs/fixed/express-script-is-published.md) | A | A site published an Express script that lay in `public`. | fixed |
| [failed-restore-drops-way-back](bugs/fixed/failed-restore-drops-way-back.md) | A | A restore that failed dropped the way back from the last one, and every mark. | fixed |
| [failed-rewind-comes-later](bugs/fixed/failed-rewind-comes-later.md) | A | A rewind that had failed happened seconds later | fixed |
| [files-born-in-1970](bugs/fixed/files-born-in-1970.md) | A | Files in `/data` had no time of birth. | fixed |
| [flask-skips-its-wsgi-file](bugs/fixed/flask-skips-its-wsgi-file.md) | A | A Flask app was started by its bare factory, without the settings of its `wsgi.py`. | fixed |
| [folders-dated-1970](bugs/fixed/folders-dated-1970.md) | A | Every folder of a release was dated 1970. | fixed |
| [guessed-site-leaks](bugs/fixed/guessed-site-leaks.md) | A | A site published the source of a server that was on no list, and files that git ignores. | fixed |
| [guessed-step-reaches-outside](bugs/fixed/guessed-step-reaches-outside.md) | A | A first deploy seeded or migrated a live database elsewhere. | fixed |
| [half-upgrade-splits-home](bugs/fixed/half-upgrade-splits-home.md) | A | In a half-finished upgrade an app had two homes, and lost what it wrote in one. | fixed |
| [half-upgrade-visitors-local](bugs/fixed/half-upgrade-visitors-local.md) | A | After a sleep in a half-finished upgrade, an app saw its visitors as 127.0.0.1. | fixed |
| [heartbeat-wait-harms-sleep](bugs/fixed/heartbeat-wait-harms-sleep.md) | A | The wait for Sidekiq's heartbeat lost wakes, froze work, and made a stopping node lose caches | fixed |
| [home-database-lost](bugs/fixed/home-database-lost.md) | A | A database in the home folder lost every row at the first sleep. | fixed |
| [idle-connections-wipe-neighbours](bugs/fixed/idle-connections-wipe-neighbours.md) | A | A node that was short of descriptors threw sleeping apps' images away. | fixed |
| [image-link-moves-volume](bugs/fixed/image-link-moves-volume.md) | A | A `VOLUME` behind a link began empty when a later image changed the link. | fixed |
| [image-moves-home](bugs/fixed/image-moves-home.md) | A | A later image could move an app's home, so that it began without its files. | fixed |
| [java-home-is-memory](bugs/fixed/java-home-is-memory.md) | A | A Java app with its own `HOME` kept its files in `/tmp`, and lost them at the next boot. | fixed |
| [late-old-node-escapes-account](bugs/fixed/late-old-node-escapes-account.md) | A | A late node of an earlier release took customers' apps out of bills and suspensions. | fixed |
| [late-old-node-undoes-removals](bugs/fixed/late-old-node-undoes-removals.md) | A | A restore undid what was revoked or destroyed through an earlier release that had joined late. | fixed |
| [live-app-archived-as-destroyed](bugs/fixed/live-app-archived-as-destroyed.md) | A | The archive called a live app destroyed, and a whole restore left it out. | fixed |
| [lone-clock-drops-marks](bugs/fixed/lone-clock-drops-marks.md) | A | A clock that jumped ahead dropped the marks of an app with one replica. | fixed |
| [lone-voter-condemned](bugs/fixed/lone-voter-condemned.md) | A | A lone node gave up its replica for the empty one of a node that had just joined. | fixed |
| [long-deploy-loses-files](bugs/fixed/long-deploy-loses-files.md) | A | A deploy whose release command takes over an hour loses its files on every replica. | fixed |
| [lost-link-restores-earlier-point](bugs/fixed/lost-link-restores-earlier-point.md) | A | The loss of an app's newest link passed as an earlier point | fixed |
| [lost-token-covers-next-owner](bugs/fixed/lost-token-covers-next-owner.md) | A | A token that was lost with its app came back covering the name's next owner. | fixed |
| [marks-go-unreported](bugs/fixed/marks-go-unreported.md) | A | The bounds on number dropped marks and ways back before automatic points, and said nothing | fixed |
| [mend-deletes-good-files](bugs/fixed/mend-deletes-good-files.md) | A | The mending of a release deleted good files. | fixed |
| [missing-row-in-fleet-run](bugs/fixed/missing-row-in-fleet-run.md) | A | In the run on 827 machines one stack lacked a seeded row. | closed |
| [no-start-stays-volatile](bugs/fixed/no-start-stays-volatile.md) | A | `deploy --no-start` left Redis volatile. | fixed |
| [old-disk-refills-former-partner](bugs/fixed/old-disk-refills-former-partner.md) | A | A replica on an old disk gives a copy to a node that has left its group, which later vouches for it, and acknowledged writes are lost. | fixed |
| [old-file-removal-rolled-back](bugs/fixed/old-file-removal-rolled-back.md) | A | A takeover brought back a file that was synced before a sleep and removed after it. | fixed |
| [old-members-revive](bugs/fixed/old-members-revive.md) | A | An old disk and a former member that returns could serve old rows, and displace the newer replicas. | fixed |
| [old-release-boots-after-migration](bugs/fixed/old-release-boots-after-migration.md) | A | A deploy could boot the old release after the migration, so an app that fits its schema to its models as it boots dropped what the migration had added. | fixed |
| [open-file-replaced-in-overlap](bugs/fixed/open-file-replaced-in-overlap.md) | A | With `--overlap`, a deploy replaces a persisted file that the running version holds open, whose writes are then lost. | fixed |
| [opened-copy-expires](bugs/fixed/opened-copy-expires.md) | A | A copy that `forks open` had saved was destroyed by its fork's `--ttl`. | fixed |
| [persisted-file-replaced-as-it-opens](bugs/fixed/persisted-file-replaced-as-it-opens.md) | A | With `--overlap`, a deploy could replace a persisted file just as the old version opened it. | fixed |
| [points-lack-commits-beside-a-full-pool](bugs/fixed/points-lack-commits-beside-a-full-pool.md) | A | Beside a full pool, the point of a sleep lacked rows that were confirmed asynchronously. | fixed |
| [recover-passes-over-silent-copy](bugs/fixed/recover-passes-over-silent-copy.md) | A | `recover` could pass over a newer copy on a silent node. | fixed |
| [recovered-shard-repeats-tenures](bugs/fixed/recovered-shard-repeats-tenures.md) | A | After a shard's recovery, a token of a name's earlier owner worked on the next owner's app. | fixed |
| [removal-hides-known-rollback](bugs/fixed/removal-hides-known-rollback.md) | A | `remove` let an app go on from a disk that was known to be old. | fixed |
| [rename-after-restore-is-lost](bugs/fixed/rename-after-restore-is-lost.md) | A | A file that an app had synced and renamed just after a restore went back to its earlier value when the home was killed. | fixed |
| [rename-after-syncfs-is-lost](bugs/fixed/rename-after-syncfs-is-lost.md) | A | A crash took back the answered renaming of a file that `syncfs` had synced. | fixed |
| [repeated-restore-forgets-domains](bugs/fixed/repeated-restore-forgets-domains.md) | A | A repeated `restore-cluster` never brought back the domains that the first had left out. | fixed |
| [repeated-restore-undoes-removals](bugs/fixed/repeated-restore-undoes-removals.md) | A | A repeated `restore-cluster` revived a revoked token | fixed |
| [request-hides-in-body](bugs/fixed/request-hides-in-body.md) | A | A request with forged headers hid in a body that the app did not read. | fixed |
| [restart-deletes-release](bugs/fixed/restart-deletes-release.md) | A | A restart could delete the current release from every replica. | fixed |
| [restore-doubles-nameless-app](bugs/fixed/restore-doubles-nameless-app.md) | A | `restore-cluster` put the archive's older copy in the place of a living app that had lost its name. | fixed |
| [restore-lifts-disk-ceiling](bugs/fixed/restore-lifts-disk-ceiling.md) | A | Beside a restore, an app could take three times its disk limit, and keep it. | fixed |
| [restore-loses-way-back](bugs/fixed/restore-loses-way-back.md) | A | A restore could drop its own way back and every mark, and that point lacked what was written during the load. | fixed |
| [restore-revives-revoked-token](bugs/fixed/restore-revives-revoked-token.md) | A | A restore brought back a token that was revoked in the last seconds, and a suspended app served during `recover`. | fixed |
| [restore-takes-former-lineage](bugs/fixed/restore-takes-former-lineage.md) | A | After a partial loss, `restore-cluster` brought back a former cluster's data, and tokens that had been revoked since. | fixed |
| [restored-token-covers-next-owner](bugs/fixed/restored-token-covers-next-owner.md) | A | A restored token covered the next owner of a destroyed app's name. | fixed |
| [returned-last-write-dropped](bugs/fixed/returned-last-write-dropped.md) | A | After a `recover`, a returning node's last confirmed write was taken for one that nobody misses. | fixed |
| [returned-writes-not-offered](bugs/fixed/returned-writes-not-offered.md) | A | Writes on removed machines that came back were never offered, if their app had been restored from the archive meanwhile. | fixed |
| [reused-name-hides-archived-app](bugs/fixed/reused-name-hides-archived-app.md) | A | A later app of the same name hid an earlier one in the archive | fixed |
| [rewind-drops-its-undo](bugs/fixed/rewind-drops-its-undo.md) | A | A rewind to a release with a smaller disk limit dropped the point that undoes it | fixed |
| [rewrite-drops-pending-entries](bugs/fixed/rewrite-drops-pending-entries.md) | A | A rewrite of Redis's file dropped pending entries of streams | fixed |
| [rotten-object-stops-archive](bugs/fixed/rotten-object-stops-archive.md) | A | One rotten object in an S3 store stopped a whole restore, or all uploads. | fixed |
| [seal-names-run-image](bugs/fixed/seal-names-run-image.md) | A | An eviction can seal an image that a deploy has just run. | fixed |
| [second-failure-deletes-kept-file](bugs/fixed/second-failure-deletes-kept-file.md) | A | A second failed deploy overwrote the only copy of a store, which the first had put aside. | fixed |
| [sequences-go-back](bugs/fixed/sequences-go-back.md) | A | A crash, a fork or a rewind took a sequence back behind rows that were confirmed. | fixed |
| [server-exit-kills-workers](bugs/fixed/server-exit-kills-workers.md) | A | A worker's running job was lost when the app's server exited. | fixed |
| [shared-blocks-fill-disks](bugs/fixed/shared-blocks-fill-disks.md) | A | Forks and restores could fill a disk to its last byte | fixed |
| [short-disk-drops-bills](bugs/fixed/short-disk-drops-bills.md) | A | Beside any short disk, a destroy in an outage deleted the app's bill. | fixed |
| [short-disk-drops-young-marks](bugs/fixed/short-disk-drops-young-marks.md) | A | One replica's short disk dropped an app's marks and ways back on all replicas | fixed |
| [short-disks-drop-small-points](bugs/fixed/short-disks-drop-small-points.md) | A | Two short disks dropped all of an app's automatic points, however little they held. | fixed |
| [short-home-empties-cache](bugs/fixed/short-home-empties-cache.md) | A | A home that was short of disk stopped an app that was serving well, and dropped its volatile cache. | fixed |
| [silence-lifts-suspension](bugs/fixed/silence-lifts-suspension.md) | A | A suspended app's token could change its domains while the app's nodes were away. | fixed |
| [site-publishes-bundled-server](bugs/fixed/site-publishes-bundled-server.md) | A | A site published the server that its build had bundled. | fixed |
| [site-publishes-other-servers](bugs/fixed/site-publishes-other-servers.md) | A | A server beside `index.html` was published if its file had an unusual name. | fixed |
| [site-publishes-secrets](bugs/fixed/site-publishes-secrets.md) | A | A site published a server's source, variables or hidden files. | fixed |
| [source-published-as-site](bugs/fixed/source-published-as-site.md) | A | A server's or a build's source could still be published as a site. | fixed |
| [spare-keys-answer-tunnel](bugs/fixed/spare-keys-answer-tunnel.md) | A | After `prepare-reboot`, a cache could lack a write that it had confirmed through a tunnel. | fixed |
| [stale-replica-destroys-suspended-fork](bugs/fixed/stale-replica-destroys-suspended-fork.md) | A | A replica that had missed a suspension destroyed the fork at its `--ttl`. | fixed |
| [static-page-loses-jobs](bugs/fixed/static-page-loses-jobs.md) | A | Under a static maintenance page, a durable Redis became volatile and could lose its jobs. | fixed |
| [stop-abandons-upload](bugs/fixed/stop-abandons-upload.md) | A | An orderly stop cut off the archive's upload of the point that it had just made. | fixed |
| [stop-cuts-sidekiq-short](bugs/fixed/stop-cuts-sidekiq-short.md) | A | A deploy or restart lost a Sidekiq job if Sidekiq's timeout was raised, or it ran from the `web` line. | fixed |
| [stop-kills-running-task](bugs/fixed/stop-kills-running-task.md) | A | A stop killed the child that was doing a worker's job. | fixed |
| [store-in-subfolders-mixed](bugs/fixed/store-in-subfolders-mixed.md) | A | A deploy replaced one subfolder of a live store. | fixed |
| [stuck-shard-freezes-roster](bugs/fixed/stuck-shard-freezes-roster.md) | A | One shard without a quorum kept all revocations out of the archive. | fixed |
| [survivor-ends-restored-cluster](bugs/fixed/survivor-ends-restored-cluster.md) | A | One survivor of a lost cluster could end the cluster that had been restored in its place. | fixed |
| [sync-unseen-while-arming](bugs/fixed/sync-unseen-while-arming.md) | A | A `sync()` that a signal cut short went unseen, if another had come while the node's poll was being armed. | fixed |
| [thaw-kills-exec](bugs/fixed/thaw-kills-exec.md) | A | A process with threads that called `exec` just as it was thawed was killed. | fixed |
| [torn-redis-transaction](bugs/fixed/torn-redis-transaction.md) | A | One kill made a durable Redis drop every later write, or apply half of a transaction | fixed |
| [tunnel-commits-at-swap-lost](bugs/fixed/tunnel-commits-at-swap-lost.md) | A | Commits through a tunnel during a restore's swap were in no point. | fixed |
| [twin-deploy-claims-success](bugs/fixed/twin-deploy-claims-success.md) | A | An `env set` that was lost with its node reported success, because another got its version. | fixed |
| [two-versions-lose-writes](bugs/fixed/two-versions-lose-writes.md) | A | Two versions shared `/data` in every deploy, which lost synced writes, or failed on a lock. | fixed |
| [undecided-verb-repeated](bugs/fixed/undecided-verb-repeated.md) | A | A rewind whose outcome was unknown could be run twice | fixed |
| [undo-lacks-durable-cache](bugs/fixed/undo-lacks-durable-cache.md) | A | Undoing a rewind did not bring back a durable cache's jobs. | fixed |
| [unexpanded-switch-is-on](bugs/fixed/unexpanded-switch-is-on.md) | A | `FLASK_DEBUG=${DEBUG:-1}` in `.env` showed visitors Flask's debugger. | fixed |
| [upgrade-changes-values](bugs/fixed/upgrade-changes-values.md) | A | `db upgrade` changed generated values and the order of columns without a word, and could fail only after it had stopped the app. | fixed |
| [volume-in-tmp-is-memory](bugs/fixed/volume-in-tmp-is-memory.md) | A | An image's `VOLUME` beneath `/tmp` was memory, so a boot emptied it. | fixed |
| [waiting-neighbour-is-silent](bugs/fixed/waiting-neighbour-is-silent.md) | A | A first node on an empty or old disk started alone although a former neighbour was running | fixed |
| [way-back-dropped](bugs/fixed/way-back-dropped.md) | A | A rewind's way back was dropped for the app's own room, with no warning | fixed |
| [wiped-seed-founds-again](bugs/fixed/wiped-seed-founds-again.md) | A | A single seed whose whole machine is installed again while it is cut off founds a second cluster, whose apps later become forks. | fixed |
| [workers-off-drops-jobs](bugs/fixed/workers-off-drops-jobs.md) | A | With its workers turned off, an app lost its waiting jobs in a crash | fixed |
| [wrong-clock-drops-points](bugs/fixed/wrong-clock-drops-points.md) | A | One node's wrong clock dropped the points of every app that it was home to | fixed |
| [wrong-clock-spoils-bills](bugs/fixed/wrong-clock-spoils-bills.md) | A | One wake under a wrong clock spoiled past bills for good. | fixed |
| [ws-server-is-published](bugs/fixed/ws-server-is-published.md) | A | A site published a `ws` server that lay in `public`. | fixed |
| [shared-app-connections](bugs/fixed/shared-app-connections.md) | B1 | One user got another's answer, or ran with another's cookie, over a kept connection to the app | fixed |
| [backup-beside-freeze](bugs/fixed/backup-beside-freeze.md) | B2 | A backup of `/data` that met a drain or a stop crashed the node | fixed |
| [cache-reply-kills-node](bugs/fixed/cache-reply-kills-node.md) | B2 | One odd reply on an app's cache port crashed its node, and then each node that took the app over. | fixed |
| [upgrade-with-body](bugs/fixed/upgrade-with-body.md) | B2 | Any client could crash a node by asking for an upgrade while its body was still coming | fixed |
| [call-outlives-token](bugs/fixed/call-outlives-token.md) | B3 | A token went on working after it was revoked, in calls that it had already begun. | fixed |
| [files-by-digest](bugs/fixed/files-by-digest.md) | B3 | A token for one app could read another app's files by naming their digest. | fixed |
| [revoked-token-returns](bugs/fixed/revoked-token-returns.md) | B3 | A revoked token could come back, by a late copy of its creation or with a recovered shard. | fixed |
| [header-spellings](bugs/fixed/header-spellings.md) | B4 | A client could forge the platform's headers by writing them with dots | fixed |
| [ports-on-other-addresses](bugs/fixed/ports-on-other-addresses.md) | B4 | An app could reach a node's API and peer ports at an address that the node does not advertise | fixed |
| [fork-beside-mremap](bugs/fixed/fork-beside-mremap.md) | B5 | After a wake, a child that was forked while another thread was in `mremap` could find that range empty. | fixed |
| [freeze-skips-bytes](bugs/fixed/freeze-skips-bytes.md) | B5 | A blocked write that was frozen again just after a thaw or a wake could skip some of its bytes, and report them as written. | fixed |
| [pager-follows-spawned-child](bugs/fixed/pager-follows-spawned-child.md) | B5 | After a wake, threads that call `mremap` while another starts a child can find zeros or another buffer's content. | fixed |
| [same-size-and-time](bugs/fixed/same-size-and-time.md) | B5 | A mapped file that is replaced during a sleep by one of equal size and modification time is taken for the old one. | fixed |
| [cut-response-looks-whole](bugs/fixed/cut-response-looks-whole.md) | B6 | A response that was broken off reached the client as a complete one | fixed |
| [last-words-lost](bugs/fixed/last-words-lost.md) | B6 | A slow reader that still sent lost what its peer had sent before closing | fixed |
| [unread-form-cuts-response](bugs/fixed/unread-form-cuts-response.md) | B6 | A long response was cut when the app had not read a form of 8 to 32 KB | fixed |
| [redis-older-snapshot](bugs/fixed/redis-older-snapshot.md) | B7 | A clean stop could take an older Redis snapshot for the final one. | fixed |
| [server-sleeps-beside-client](bugs/fixed/server-sleeps-beside-client.md) | B7 | Redis or PostgreSQL can stay asleep while the app runs, so expired values are served, closed sessions keep locks, replies hang, and jobs run twice or never. | fixed |
| [tunnel-waits-for-sleeping-app](bugs/fixed/tunnel-waits-for-sleeping-app.md) | B7 | `tidewell psql` waits without end for a lock that the sleeping app holds. | fixed |
| [generated-behind-row-security](bugs/fixed/generated-behind-row-security.md) | B8 | With forced row security, a backup was saved whose restore changed a generated column | fixed |
| [restore-changes-answers](bugs/fixed/restore-changes-answers.md) | B8 | After a restore, views, checks and indexes gave other answers | fixed |
| [restore-guesses-operator](bugs/fixed/restore-guesses-operator.md) | B8 | A restore picked another `=` for `JOIN ... USING` and the like, and filled a materialized view too early | fixed |
| [restore-misses-caught-read](bugs/fixed/restore-misses-caught-read.md) | B8 | A restored materialized view held its function's fallback, if the error came from a lookup in another view | fixed |
| [restore-moves-check](bugs/fixed/restore-moves-check.md) | B8 | A restore moved the time in a `CHECK` by three and a half hours | fixed |
| [closed-connection-bytes](bugs/fixed/closed-connection-bytes.md) | B9 | A loopback connection whose far end had closed lost bytes and its port numbers over a sleep. | fixed |
| [connect-repeated](bugs/fixed/connect-repeated.md) | B9 | A blocking `connect` that a sleep interrupts fails with `EISCONN` after the wake. | fixed |
| [data-listing-offsets](bugs/fixed/data-listing-offsets.md) | B9 | A walk of a folder in `/data` skipped or repeated names across a sleep. | fixed |
| [fifo-hang-up](bugs/fixed/fifo-hang-up.md) | B9 | A named pipe that has had no writer yet reads end of file after a wake. | fixed |
| [held-calls-interrupted](bugs/fixed/held-calls-interrupted.md) | B9 | After a wake, a signal can make a few rare memory calls, such as `mremap` with `MREMAP_DONTUNMAP`, fail with `EINTR`. | fixed |
| [ignored-signal-interrupts](bugs/fixed/ignored-signal-interrupts.md) | B9 | A signal that an app ignores, such as `SIGCHLD`, could end its `epoll_wait` or cut its write short if it came around a sleep. | fixed |
| [interrupted-calls](bugs/fixed/interrupted-calls.md) | B9 | A sleep or a survey makes an `epoll_wait` with a timeout fail with `EINTR`. | closed |
| [short-transfers](bugs/fixed/short-transfers.md) | B9 | A sleep can cut short a few rare blocking calls that are half-way: a `MSG_WAITALL` `recvmsg` that takes control messages, `recvmmsg`, and `sendmmsg` on a stream. | fixed |
| [tmp-listing-offsets](bugs/fixed/tmp-listing-offsets.md) | B9 | A listing of a folder in `/tmp` that is open across a sleep skips and repeats names. | fixed |
| [child-start-time](bugs/fixed/child-start-time.md) | B10 | After a wake, `/proc` shows new start times to an app that uses neither Java nor psutil, so code that knows a process by that time takes it for another. | fixed |
| [clock-runs-back](bugs/fixed/clock-runs-back.md) | B10 | `CLOCK_MONOTONIC` can run backwards across a sleep. | fixed |
| [finisher-stops-unwinding](bugs/fixed/finisher-stops-unwinding.md) | B10 | A thread that was half-way through a blocking write or receive at a sleep runs no C++ destructors if it is cancelled before that call ends. | fixed |
| [finisher-takes-reset](bugs/fixed/finisher-takes-reset.md) | B10 | If a TCP peer resets a blocking transfer that was half-way at a sleep, the next read finds a clean end instead of the reset, and the next write raises `SIGPIPE`. | fixed |
| [memfd-seals](bugs/fixed/memfd-seals.md) | B10 | A memfd made with `MFD_NOEXEC_SEAL` is read-only after a wake. | fixed |
| [node-clock-fix-dropped](bugs/fixed/node-clock-fix-dropped.md) | B10 | A `Procfile` line that contains `-permission` makes Node's `performance` clock fall behind at every sleep. | fixed |
| [pause-lifts-call-mask](bugs/fixed/pause-lifts-call-mask.md) | B10 | When the node pauses an app, a signal that only the mask of an `epoll_pwait`, `ppoll`, `pselect` or `sigsuspend` blocks runs its handler; and at a wake an ignored signal can end such an `epoll_pwait`. | closed |
| [pi-mutex-aborts](bugs/fixed/pi-mutex-aborts.md) | B10 | An app with a thread that waits for a priority-inheriting mutex aborts at its wake. | fixed |
| [signal-at-wake](bugs/fixed/signal-at-wake.md) | B10 | A signal that arrives as an app wakes does not end the `pause()` that it waits in. | fixed |
| [small-state-lost](bugs/fixed/small-state-lost.md) | B10 | A sleep loses some rarely used state of locks, pipes, sockets, timers and System V objects. | fixed |
| [stopped-timer-restarts](bugs/fixed/stopped-timer-restarts.md) | B10 | A wake restarts a profiling timer that the app had stopped, and its signal kills the app. | fixed |
| [timer-fires-twice](bugs/fixed/timer-fires-twice.md) | B10 | A one-shot timer that falls due during a save fires twice. | fixed |
| [tmp-watch-fires](bugs/fixed/tmp-watch-fires.md) | B10 | A watch on a folder in `/tmp` reports a change of every file at each wake. | fixed |
| [one-off-task-repeats](bugs/fixed/one-off-task-repeats.md) | B11 | A one-off `Procfile` task that a sleep interrupts runs again and again. | fixed |
| [schedule-repeats](bugs/fixed/schedule-repeats.md) | B11 | A scheduled call is made a second time by a node that was paused over more than 16 due times. | fixed |
| [any-listener-counts](bugs/fixed/any-listener-counts.md) | B12 | A release that never listens is called healthy if something else answers on its port. | fixed |
| [cut-off-node-vouches](bugs/fixed/cut-off-node-vouches.md) | B12 | A node that was cut off answered health checks for an app that had long woken elsewhere | fixed |
| [health-path-double-slash](bugs/fixed/health-path-double-slash.md) | B12 | With a health path that begins with `//`, a broken release replaces a good one. | fixed |
| [stale-health](bugs/fixed/stale-health.md) | B12 | An app that dropped or hung on its health checks was reported healthy once it slept | fixed |
| [unasked-continue](bugs/fixed/unasked-continue.md) | B12 | A client that had shut down its sending side was sent a `100 Continue` that it had not asked for | fixed |
| [cancelled-saves-pile-up](bugs/fixed/cancelled-saves-pile-up.md) | B13 | Sleeps that were cancelled left their images on the disk. | fixed |
| [database-overdraft](bugs/fixed/database-overdraft.md) | B13 | PostgreSQL could pass `--disk` and fill its nodes' disks, through `NOTIFY` or many small tables. | fixed |
| [logs-body-fills-tmp](bugs/fixed/logs-body-fills-tmp.md) | B13 | A `logs` call with a multipart body can fill the node's temporary folder. | fixed |
| [releases-fill-disk](bugs/fixed/releases-fill-disk.md) | B13 | Deploys of large files can fill the nodes' disks, whatever the app's `--disk`. | fixed |
| [snapshot-pins-disk](bugs/fixed/snapshot-pins-disk.md) | B13 | An app that rewrote files during a slow backup or a replica's copy could fill its node's disk. | fixed |
| [upload-negative-size](bugs/fixed/upload-negative-size.md) | B13 | An upload with a negative size in it passes the limit of 8 GiB. | fixed |
| [build-not-measured](bugs/fixed/build-not-measured.md) | B14 | A build can pass its disk limit, and one that leaves a huge sparse file hangs the app's deploys. | fixed |
| [database-escapes-cpus](bugs/fixed/database-escapes-cpus.md) | B14 | PostgreSQL is not held to its app's `--cpus`. | fixed |
| [deep-build](bugs/fixed/deep-build.md) | B14 | A build that nests folders very deeply keeps its node from starting again. | fixed |
| [logs-memory](bugs/fixed/logs-memory.md) | B14 | Many `logs` calls at once can exhaust a node's memory. | fixed |
| [mappings-memory](bugs/fixed/mappings-memory.md) | B14 | Saving an app with very many mappings costs the node more memory than the app's limit. | fixed |
| [run-multiplies-limits](bugs/fixed/run-multiplies-limits.md) | B14 | Each `tidewell run` command gets the app's whole memory limit again. | fixed |
| [shared-file-locks](bugs/fixed/shared-file-locks.md) | B14 | One app's lock on a shared read-only file blocks another app's. | fixed |
| [sleep-lifts-memory-limit](bugs/fixed/sleep-lifts-memory-limit.md) | B14 | An app that sleeps and wakes can hold several times its memory limit. | fixed |
| [token-sets-any-limit](bugs/fixed/token-sets-any-limit.md) | B14 | A token for one app can give that app any limits. | fixed |
| [upload-names-memory](bugs/fixed/upload-names-memory.md) | B14 | A small upload with very long names can exhaust a node's memory. | fixed |
| [drained-never-renewed](bugs/fixed/drained-never-renewed.md) | B15 | A sleeping stack that a drain has moved misses package updates, and `ls` does not say so. | fixed |
| [postgres-mixed-modules](bugs/fixed/postgres-mixed-modules.md) | B15 | A PostgreSQL that is awake while its package is updated can load new modules into the old server. | fixed |
| [account-header-listed-all](bugs/fixed/account-header-listed-all.md) | B | A call on behalf of one account listed every account's apps. | fixed |
| [added-domain-leads-elsewhere](bugs/fixed/added-domain-leads-elsewhere.md) | B | After `domains add`, visitors got 404 or the former app. | fixed |
| [archive-called-current](bugs/fixed/archive-called-current.md) | B | The archive called apps current that a restore gave back wrong, or not at all | fixed |
| [asked-runtime-not-run](bugs/fixed/asked-runtime-not-run.md) | B | A version in a form that the client did not know was neither run nor refused. | fixed |
| [blank-wipes-secret](bugs/fixed/blank-wipes-secret.md) | B | A blank `SECRET_KEY_BASE=` in `.env` failed a Rails app's second deploy. | fixed |
| [brief-stall-boots](bugs/fixed/brief-stall-boots.md) | B | After one stack had left a stalled disk, a stall of 2 s booted the next; and all requests of a stall ended as 502. | fixed |
| [broken-release-replaces-stopped-app](bugs/fixed/broken-release-replaces-stopped-app.md) | B | A release with a broken front page replaced a working one that was stopped. | fixed |
| [build-evicts-neighbours](bugs/fixed/build-evicts-neighbours.md) | B | One app's large build threw its neighbours off their node. | fixed |
| [call-outlives-entry](bugs/fixed/call-outlives-entry.md) | B | A call went on at the app's home after the node that it came through was lost, and its client was not told that it might. | fixed |
| [cancelled-deploy-mixes-files](bugs/fixed/cancelled-deploy-mixes-files.md) | B | A cancelled deploy left a mix of two releases' files. | fixed |
| [celery-beat-unseen](bugs/fixed/celery-beat-unseen.md) | B | An app slept through the tasks of a beat that a script had started. | fixed |
| [cgo-keeps-old-code](bugs/fixed/cgo-keeps-old-code.md) | B | A Go redeploy kept the old C code of a cgo package's subfolder. | fixed |
| [changed-file-gets-old-time](bugs/fixed/changed-file-gets-old-time.md) | B | A reverted file was older than the one that it replaced, and a copied package was dated 2000. | fixed |
| [changed-switch-is-dropped](bugs/fixed/changed-switch-is-dropped.md) | B | A switch that was changed in `.env` kept its old value, with no word. | fixed |
| [client-cache-outlives-expiry](bugs/fixed/client-cache-outlives-expiry.md) | B | After a wake, a Redis client's own cache served keys that had expired in the sleep. | fixed |
| [close-hides-failed-answer](bugs/fixed/close-hides-failed-answer.md) | B | After a small `POST`, an answer that Jetty broke off reached the client as a whole one. | fixed |
| [command-reverts-persisted-files](bugs/fixed/command-reverts-persisted-files.md) | B | A command during a deploy put the old release's files back. | fixed |
| [commands-have-own-tmp](bugs/fixed/commands-have-own-tmp.md) | B | A lock in `/tmp` kept no two commands apart, and a command could not clear the app's scratch folders, since each had its own. | fixed |
| [comments-decide-detection](bugs/fixed/comments-decide-detection.md) | B | A comment made a Next.js server a static site, and kept Django from migrating. | fixed |
| [cron-command-needs-server](bugs/fixed/cron-command-needs-server.md) | B | A cron line's command did not run, and nothing said so, while the app's server could not boot. | fixed |
| [cron-comment-makes-command](bugs/fixed/cron-comment-makes-command.md) | B | A comment after a scheduled path made the line a command, which failed at each due time. | fixed |
| [csv-omits-sleeping-month](bugs/fixed/csv-omits-sleeping-month.md) | B | The CSV of a month in which an app only slept left out its disk. | fixed |
| [cut-archive-restores](bugs/fixed/cut-archive-restores.md) | B | A `data.tar` that was cut after a file of zeros was "Restored", without its later files | fixed |
| [damaged-image-file](bugs/fixed/damaged-image-file.md) | B | A `docker save` file with a changed byte was deployed and served. | fixed |
| [damaged-release-boots](bugs/fixed/damaged-release-boots.md) | B | An app booted on damaged files if the damage did not stop it. | fixed |
| [database-runs-against-frozen-app](bugs/fixed/database-runs-against-frozen-app.md) | B | A database that lets nobody in runs for 0.6 s against a frozen app, which can cost a sleep a session or its image. | fixed |
| [dead-release-goes-live](bugs/fixed/dead-release-goes-live.md) | B | A release that only listened, or whose broken health path was behind a redirect, replaced a working one. | fixed |
| [demoted-home-loses-cache](bugs/fixed/demoted-home-loses-cache.md) | B | A sleeping app whose images only its home could run was booted with an empty cache, with no visitor, once that node had lost its votes. | fixed |
| [deploy-turns-reference-to-text](bugs/fixed/deploy-turns-reference-to-text.md) | B | A deploy turned a reference into plain text. | fixed |
| [destroyed-copy-revives-origin](bugs/fixed/destroyed-copy-revives-origin.md) | B | A destroyed app came back with its oldest data, if the note of its origin had been lost. | fixed |
| [destroyed-site-answers](bugs/fixed/destroyed-site-answers.md) | B | A site went on answering after its destruction was recorded. | fixed |
| [discarded-replica-loses-release](bugs/fixed/discarded-replica-loses-release.md) | B | A removed node that came back could delete the release that its fork was going to need. | fixed |
| [django-migrates-other-settings](bugs/fixed/django-migrates-other-settings.md) | B | Django was migrated under other settings than it was served with. | fixed |
| [dotenv-misread](bugs/fixed/dotenv-misread.md) | B | A committed `.env` went to production and undid `env set`, and backticks around a value became part of it. | fixed |
| [dotenv-overrules-mode-files](bugs/fixed/dotenv-overrules-mode-files.md) | B | A value of `.env` still overruled the files that a build prefers. | fixed |
| [dotenv-overrules-production](bugs/fixed/dotenv-overrules-production.md) | B | A developer's `.env` overruled `.env.production` in a build. | fixed |
| [dotted-variable-dropped](bugs/fixed/dotted-variable-dropped.md) | B | A variable with a dot in its name was dropped in silence by the shell that starts the app. | fixed |
| [draft-doubles-forks](bugs/fixed/draft-doubles-forks.md) | B | A move stored a worker's pages twice, and stopped the app as being over its limit. | fixed |
| [draft-uses-up-grace](bugs/fixed/draft-uses-up-grace.md) | B | A draft, or its copy, used up the time of an orderly stop that would have fitted without it. | fixed |
| [drain-lacks-account](bugs/fixed/drain-lacks-account.md) | B | The log drain gave two accounts' lines under one name. | fixed |
| [drain-loses-cron-command](bugs/fixed/drain-loses-cron-command.md) | B | A cron line's command that fell due in a drain was claimed, and never ran. | fixed |
| [drain-of-demoted-node-succeeds](bugs/fixed/drain-of-demoted-node-succeeds.md) | B | `drain` of a demoted node succeeds with nothing replaced. | fixed |
| [durable-switch-empties-cache](bugs/fixed/durable-switch-empties-cache.md) | B | A deploy that makes a cache durable empties it, and succeeds, if the disk is short or the installed Redis is an earlier one. | fixed |
| [earlier-home-restores-with-old-cache](bugs/fixed/earlier-home-restores-with-old-cache.md) | B | In a half-finished upgrade, `restore` kept the old cache. | fixed |
| [earlier-node-removes-domain](bugs/fixed/earlier-node-removes-domain.md) | B | A node of an earlier release that got back into an upgraded cluster could remove a domain that its app went on serving | fixed |
| [early-answer-breaks-next](bugs/fixed/early-answer-breaks-next.md) | B | The request after an upload that was answered early got no answer | fixed |
| [empty-variable-is-ignored](bugs/fixed/empty-variable-is-ignored.md) | B | An empty `NODE_OPTIONS` did not clear the image's. | fixed |
| [env-list-reads-back](bugs/fixed/env-list-reads-back.md) | B | What `env list` printed did not always read back as the same variables. | fixed |
| [expired-values-served](bugs/fixed/expired-values-served.md) | B | Links, tokens and cached values that expire during a sleep are still served after it. | fixed |
| [failed-deploy-replaces-files](bugs/fixed/failed-deploy-replaces-files.md) | B | A failed deploy left its files in a persisted folder. | fixed |
| [failed-hand-over-boots](bugs/fixed/failed-hand-over-boots.md) | B | A drain beside the restart of the new replica cost an app its memory and its volatile cache. | fixed |
| [failed-migration-goes-live](bugs/fixed/failed-migration-goes-live.md) | B | A new app went live although its migration had failed on its own database. | fixed |
| [failed-restart-looks-healthy](bugs/fixed/failed-restart-looks-healthy.md) | B | An app that could not start was shown as well, once a restart of it had failed too. | fixed |
| [failed-rewind-keeps-cache](bugs/fixed/failed-rewind-keeps-cache.md) | B | A rewind to the point that a failed rewind had left brought old jobs back, unannounced. | fixed |
| [fast-clock-repeats-schedule](bugs/fixed/fast-clock-repeats-schedule.md) | B | One fast clock had schedules called twice. | fixed |
| [first-node-loses-key](bugs/fixed/first-node-loses-key.md) | B | A node without `--join` that loses its disk and its key, and starts while no neighbour can reach it, answers 404 for every app until it is given the cluster's key. | fixed |
| [fixed-rate-drops-runs](bugs/fixed/fixed-rate-drops-runs.md) | B | A JVM's fixed-rate task dropped runs while its app was awake, and lost its phase in a sleep. | fixed |
| [flood-of-notices-serves-expired](bugs/fixed/flood-of-notices-serves-expired.md) | B | After a wake, a Redis client that had cached 30,000 keys or more served expired ones. | fixed |
| [forgetting-is-overtaken](bugs/fixed/forgetting-is-overtaken.md) | B | After a wake, a Python app that had cached 1,900 of Redis's keys served expired ones. | fixed |
| [fork-of-suspended-app](bugs/fixed/fork-of-suspended-app.md) | B | The operator's fork of a suspended app gave the customer a running copy, or was refused. | fixed |
| [fork-repeats-boss-jobs](bugs/fixed/fork-repeats-boss-jobs.md) | B | A fork ran its parent's pg-boss jobs again, if the server took them itself. | fixed |
| [full-cache-repeats-job](bugs/fixed/full-cache-repeats-job.md) | B | A full cache evicts the lock of a BullMQ job, which then runs twice. | fixed |
| [go-namesakes](bugs/fixed/go-namesakes.md) | B | With no `Procfile`, the alphabet chooses between two Go programs of one name and depth, and a test's `server` goes before the app's `api`. | fixed |
| [goodbye-is-cut](bugs/fixed/goodbye-is-cut.md) | B | What an app sent on an upgraded connection as it was stopped was cut by a reset | fixed |
| [grants-dropped-unnamed](bugs/fixed/grants-dropped-unnamed.md) | B | A backup and its restore undid an app's `REVOKE`, and neither said so. | fixed |
| [guessed-answers](bugs/fixed/guessed-answers.md) | B | A plain `curl` of a health path could get `ok` in place of its page. | fixed |
| [half-upgrade-ignores-point](bugs/fixed/half-upgrade-ignores-point.md) | B | During an upgrade, `restore-cluster --point` restored the newest point. | fixed |
| [hangups-count-as-errors](bugs/fixed/hangups-count-as-errors.md) | B | Visitors who left were counted as failures, and the first real failures were not seen. | fixed |
| [headless-database-in-tmp](bugs/fixed/headless-database-in-tmp.md) | B | An empty or encrypted SQLite database in `/tmp` with an unusual name was saved, and then its connections did not exclude each other. | fixed |
| [health-path-hides-page](bugs/fixed/health-path-hides-page.md) | B | Visitors got the platform's `ok` for a page that was also the health path. | fixed |
| [held-back-logger-dies](bugs/fixed/held-back-logger-dies.md) | B | A Node app that logged over 4 MB a second ran out of memory. | fixed |
| [held-job-sleeps-again](bugs/fixed/held-job-sleeps-again.md) | B | Work that holds sleep off, and is put to sleep on order, sleeps again half done with no wake. | fixed |
| [hidden-kernel-state](bugs/fixed/hidden-kernel-state.md) | B | A wake changed four kinds of descriptor state that Linux does not show or cannot set. | fixed |
| [hint-reaches-old-app](bugs/fixed/hint-reaches-old-app.md) | B | A moved domain reached its old app, if that app had not been told of the move | fixed |
| [holder-misses-its-own-images](bugs/fixed/holder-misses-its-own-images.md) | B | An orderly stop can empty an app's cache, if the standby is looking for a home as the images reach it. | fixed |
| [idle-period-has-no-disk](bugs/fixed/idle-period-has-no-disk.md) | B | A bill left out the disk of a period in which an app slept. | fixed |
| [ignored-files-uploaded](bugs/fixed/ignored-files-uploaded.md) | B | Patterns in `.tidewellignore` uploaded files that git would leave out, and left out some that it would keep. | fixed |
| [ignored-packages-skip-build](bugs/fixed/ignored-packages-skip-build.md) | B | A folder whose packages were left out of the upload was not built. | fixed |
| [image-files-hidden](bugs/fixed/image-files-hidden.md) | B | An image's files in `/tmp` were hidden from its app, as were those in `/data` if the app existed already, and `deploy` only said so. | fixed |
| [image-in-data-keeps-old-code](bugs/fixed/image-in-data-keeps-old-code.md) | B | An image with its code in `/data` went on running its first version, though each deploy succeeded. | fixed |
| [jvm-counts-an-hour](bugs/fixed/jvm-counts-an-hour.md) | B | In an app with a JVM, a two-hour token on `nanoTime` was still good after a day asleep. | fixed |
| [large-workers-answer-stale](bugs/fixed/large-workers-answer-stale.md) | B | After a wake, a large forked worker could answer before its due timers had run. | fixed |
| [late-change-undoes-later-one](bugs/fixed/late-change-undoes-later-one.md) | B | A rollback that was held up undid a later deploy, and the last deploy was refused. | fixed |
| [lfs-pointer-served](bugs/fixed/lfs-pointer-served.md) | B | Pointers of Git LFS were deployed as the files. | fixed |
| [link-in-opt-stays](bugs/fixed/link-in-opt-stays.md) | B | When a link such as `/opt/node` is pointed at a new version, apps run the old one until the node restarts, and none once it is removed. | fixed |
| [load-shedder-refuses-after-wake](bugs/fixed/load-shedder-refuses-after-wake.md) | B | An app that sheds load answered 503 after every wake. | fixed |
| [loader-has-old-numbers](bugs/fixed/loader-has-old-numbers.md) | B | After a move, `dlopen` loaded a second copy of a library, or could take another file for one that was loaded. | fixed |
| [local-install-ends-builds](bugs/fixed/local-install-ends-builds.md) | B | After a local `npm install`, an app with a `Procfile` is no longer built, and serves what was last built locally. | fixed |
| [lone-dump-guesses-operator](bugs/fixed/lone-dump-guesses-operator.md) | B | A dump that is restored without `search-paths.json` gave a definition the `=` on the app's search path, though it was made without that. | fixed |
| [loss-ends-suspension](bugs/fixed/loss-ends-suspension.md) | B | A restore or `recover` could end an account's suspension. | fixed |
| [lost-app-passed-in-silence](bugs/fixed/lost-app-passed-in-silence.md) | B | A whole restore exited 0 without naming a lost app of which the archive had nothing. | fixed |
| [lost-shard-splits-archive](bugs/fixed/lost-shard-splits-archive.md) | B | The loss of one shard split the archive in two. | fixed |
| [mark-lacks-async-commits](bugs/fixed/mark-lacks-async-commits.md) | B | A mark lacked rows that were confirmed with `synchronous_commit=off`. | fixed |
| [memory-kill-takes-one-process](bugs/fixed/memory-kill-takes-one-process.md) | B | The memory limit killed one process in silence, and a later exit got the blame. | fixed |
| [memory-storm-stalls-nodes](bugs/fixed/memory-storm-stalls-nodes.md) | B | A storm that needed more memory than there was stalled whole nodes. | fixed |
| [nameless-app-gets-no-fork](bugs/fixed/nameless-app-gets-no-fork.md) | B | A removed node that returned while an app lacked its name did not report the writes that only it had. | fixed |
| [namesake-stands-in](bugs/fixed/namesake-stands-in.md) | B | A restore gave back an earlier app of the same name, in place of a damaged one | fixed |
| [next-build-reads-old-data](bugs/fixed/next-build-reads-old-data.md) | B | A Next.js redeploy made its pages from the data of an earlier build. | fixed |
| [next-page-goes-back](bugs/fixed/next-page-goes-back.md) | B | A page that Next.js had refreshed went back to that of build time at each boot. | fixed |
| [next-page-goes-back-elsewhere](bugs/fixed/next-page-goes-back-elsewhere.md) | B | A page that Next.js had refreshed went back at a restart, if its build was not in `.next`. | fixed |
| [no-start-booted-after-crash](bugs/fixed/no-start-booted-after-crash.md) | B | A crash during an import booted a release that was deployed with `--no-start`. | fixed |
| [node-cpu-time-runs-back](bugs/fixed/node-cpu-time-runs-back.md) | B | A Node app with `prom-client` crashed at the first scrape after a wake. | fixed |
| [node-pins-freed-memory](bugs/fixed/node-pins-freed-memory.md) | B | A wake or a draft kept shared memory alive that the app had freed, and so got it killed within its limit. | fixed |
| [nodes-etc-is-readable](bugs/fixed/nodes-etc-is-readable.md) | B | Every app could read the node's `/etc` and `/opt`. | fixed |
| [npm-keeps-old-archive](bugs/fixed/npm-keeps-old-archive.md) | B | With npm, a redeploy ran the old code of a local archive that had changed while its lock had not. | fixed |
| [old-node-misreads-image](bugs/fixed/old-node-misreads-image.md) | B | During an upgrade, an old node woke a new image wrongly | fixed |
| [old-shard-undoes-destroy-in-archive](bugs/fixed/old-shard-undoes-destroy-in-archive.md) | B | After a shard was recovered from an old copy, the archive undid a `destroy`. | fixed |
| [output-lost-silently](bugs/fixed/output-lost-silently.md) | B | `env list`, `logs` and `tokens create` succeeded though their output could not be written. | fixed |
| [overdue-job-hides-others](bugs/fixed/overdue-job-hides-others.md) | B | One dead letter kept a pg-boss app awake, or with `--sleep-anyway` hid its delayed jobs. | fixed |
| [owners-change](bugs/fixed/owners-change.md) | B | A wake gave a child to another thread, took a lock from its mapping, and changed a message's sender. | fixed |
| [parked-database-looks-idle](bugs/fixed/parked-database-looks-idle.md) | B | On a busy node, the first request could overtake a due timer's first query. | fixed |
| [parked-jobs-stay-away](bugs/fixed/parked-jobs-stay-away.md) | B | A large backlog of pg-boss kept a fork from booting, or stayed put off after `turn on workers` had succeeded. | fixed |
| [part-of-python-app-served](bugs/fixed/part-of-python-app-served.md) | B | Only a part of a Flask or FastAPI app was started. | fixed |
| [pause-drops-scheduled-call](bugs/fixed/pause-drops-scheduled-call.md) | B | A pause of over a minute, or over 5 minutes without a quorum, silently dropped a daily scheduled call. | fixed |
| [php-sessions-lost](bugs/fixed/php-sessions-lost.md) | B | The node's PHP forgot every session at once. | fixed |
| [pipe-hangs-deploy](bugs/fixed/pipe-hangs-deploy.md) | B | `deploy` hung, deaf to signals, in a folder with a named pipe. | fixed |
| [pnpm-replays-install-scripts](bugs/fixed/pnpm-replays-install-scripts.md) | B | A pnpm redeploy replayed the old output of its dependencies' install scripts. | fixed |
| [point-lacks-timers-async-commits](bugs/fixed/point-lacks-timers-async-commits.md) | B | The point of a sleep lacked what an app's own timer had just committed with `synchronous_commit=off`. | fixed |
| [points-lack-workers-async-commits](bugs/fixed/points-lack-workers-async-commits.md) | B | Points lacked a worker's last commits with `synchronous_commit=off`. | fixed |
| [poll-changes-register](bugs/fixed/poll-changes-register.md) | B | A wake lowered the register that holds `poll`'s timeout, and inline code went on using it. | fixed |
| [polled-file-looks-changed](bugs/fixed/polled-file-looks-changed.md) | B | A program that polls a file in `/app`, as `fs.watchFile` does, is told at each wake that it has changed. | fixed |
| [postgis-stock-rows-not-dumped](bugs/fixed/postgis-stock-rows-not-dumped.md) | B | A change to one of PostGIS's stock reference systems is in no backup. | closed |
| [preview-server-blocks-visitors](bugs/fixed/preview-server-blocks-visitors.md) | B | A deploy of `vite preview --host` succeeded, and every visitor got 403. | fixed |
| [processor-load-is-wrong](bugs/fixed/processor-load-is-wrong.md) | B | After a wake, psutil gave a negative processor load, and Java a full one. | fixed |
| [psql-goes-elsewhere](bugs/fixed/psql-goes-elsewhere.md) | B | With `PGHOSTADDR` set, `tidewell psql` went to that server. | fixed |
| [python-range-misread](bugs/fixed/python-range-misread.md) | B | Python's ranges of versions were read by npm's rules. | fixed |
| [rails-keeps-old-assets](bugs/fixed/rails-keeps-old-assets.md) | B | A Rails redeploy served assets with the old variables and texts. | fixed |
| [reboot-empties-suspended-cache](bugs/fixed/reboot-empties-suspended-cache.md) | B | `prepare-reboot` passed over a suspended app, so a change of kernel emptied its cache. | fixed |
| [recover-revives-destroyed-app](bugs/fixed/recover-revives-destroyed-app.md) | B | `recover` brought back a destroyed app. | fixed |
| [redeploy-keeps-old-packages](bugs/fixed/redeploy-keeps-old-packages.md) | B | A redeploy ran old packages, or published an uploaded folder. | fixed |
| [redirected-call-counts](bugs/fixed/redirected-call-counts.md) | B | A scheduled call that was sent away to a page that is no login counted as done. | fixed |
| [refused-write-readable](bugs/fixed/refused-write-readable.md) | B | On a busy node, a write that a full volume had refused could still be read. | fixed |
| [refusing-release-goes-live](bugs/fixed/refusing-release-goes-live.md) | B | A release that turned every request away replaced a working one. | fixed |
| [release-command-files-lost](bugs/fixed/release-command-files-lost.md) | B | A release could outlast the files that its release command had written | fixed |
| [removed-domain-returns](bugs/fixed/removed-domain-returns.md) | B | A removed domain came back after `destroy` and `restore-cluster --app`. | fixed |
| [repeated-fork-takes-used-fork](bugs/fixed/repeated-fork-takes-used-fork.md) | B | A repeated `fork` reported success for a fork that had been written to. | fixed |
| [report-replaces-site](bugs/fixed/report-replaces-site.md) | B | A site in `public` whose build also wrote `out/index.html` had `out` published. | fixed |
| [request-overtakes-timer-query](bugs/fixed/request-overtakes-timer-query.md) | B | The first request after a wake overtook a due timer that waited for a query, and got the old value. | fixed |
| [restarted-wait-ends-early](bugs/fixed/restarted-wait-ends-early.md) | B | `sleep`, `poll` or a timed futex wait can end early with `EINTR`, if a freeze meets it just as a second signal without a handler has woken it. | fixed |
| [restore-leaves-durable-cache](bugs/fixed/restore-leaves-durable-cache.md) | B | After `restore`, a durable Redis still had values from the replaced database. | fixed |
| [restore-leaves-stale-cache](bugs/fixed/restore-leaves-stale-cache.md) | B | After `restore`, the cache served values from the replaced database. | fixed |
| [restore-recomputes-in-silence](bugs/fixed/restore-recomputes-in-silence.md) | B | A restore into another major version changed stored generated values without a word. | fixed |
| [restore-reorders-inherited-columns](bugs/fixed/restore-reorders-inherited-columns.md) | B | A restore put a child table's inherited columns first, if its parent had gained one since the child was made. | fixed |
| [restored-cluster-has-no-bills](bugs/fixed/restored-cluster-has-no-bills.md) | B | A restored cluster had no bills from before. | fixed |
| [resume-calls-skipped-schedule](bugs/fixed/resume-calls-skipped-schedule.md) | B | A due time within a suspension was called if the resume came within 3 s of it. | fixed |
| [rewind-hits-new-app](bugs/fixed/rewind-hits-new-app.md) | B | A rewind took back another app than the one that it had asked about. | fixed |
| [roll-ends-before-boot-fails](bugs/fixed/roll-ends-before-boot-fails.md) | B | `roll` can end with 0 beside an app that its command has broken, if that app is still booting at the last look. | fixed |
| [roll-misses-failing-apps](bugs/fixed/roll-misses-failing-apps.md) | B | `roll` spreads a change that breaks apps to every node, and says that all is well. | fixed |
| [rollback-persists-damaged-file](bugs/fixed/rollback-persists-damaged-file.md) | B | A rollback copied a damaged file into a persisted folder, where it stayed. | fixed |
| [rolled-back-node-founds](bugs/fixed/rolled-back-node-founds.md) | B | A first node on an old copy of its disk could found a second cluster, just after its neighbours had found it out. | fixed |
| [run-cuts-slow-reader](bugs/fixed/run-cuts-slow-reader.md) | B | `run` and `backup` were cut off for a reader that never paused, but took under about 50 kB/s. | fixed |
| [run-strands-job](bugs/fixed/run-strands-job.md) | B | A job that a command queued waited for a visitor, if the app had slept by a clean stop. | fixed |
| [same-pid-doubles-jobs](bugs/fixed/same-pid-doubles-jobs.md) | B | A new version's worker ran the job that the old one was still finishing, since both had one host name and one pid. | fixed |
| [schedule-redirect-counts](bugs/fixed/schedule-redirect-counts.md) | B | A scheduled call that was redirected, or had `#` in its path, counted as done without having run. | fixed |
| [scripts-differ-from-a-clone](bugs/fixed/scripts-differ-from-a-clone.md) | B | A Node app's scripts lacked npm's variables, and the tools of a nested project. | fixed |
| [second-rollback-returns-to-bad](bugs/fixed/second-rollback-returns-to-bad.md) | B | A second rollback brought the bad release back. | fixed |
| [seventeenth-volume-is-dropped](bugs/fixed/seventeenth-volume-is-dropped.md) | B | An image's 17th `VOLUME` was dropped with no word. | fixed |
| [shared-files-look-changed](bugs/fixed/shared-files-look-changed.md) | B | A deploy makes a running app's files look changed, and locks on a runtime's files cross apps. | fixed |
| [shell-line-rewritten](bugs/fixed/shell-line-rewritten.md) | B | The `exec` that the platform puts before a plain command changed what some lines did. | fixed |
| [sidekiq-8-job-frozen](bugs/fixed/sidekiq-8-job-frozen.md) | B | Since Sidekiq 8.1.2, a job that has just begun is frozen with no wake. | fixed |
| [site-answers-depend-on-node](bugs/fixed/site-answers-depend-on-node.md) | B | A site's types and 404s depended on the state of its node. | fixed |
| [site-build-lacks-env-production](bugs/fixed/site-build-lacks-env-production.md) | B | A site's build did not get `.env.production`. | fixed |
| [site-drops-pages-named-env](bugs/fixed/site-drops-pages-named-env.md) | B | A site silently lost every file and folder whose name ends in `.env`. | fixed |
| [site-in-folder-not-built](bugs/fixed/site-in-folder-not-built.md) | B | A site in `public` was published without running its build script. | fixed |
| [site-is-woken](bugs/fixed/site-is-woken.md) | B | A static site was woken as an app after a short loss of its quorum, and was then `failing` and billed. | fixed |
| [site-loses-linked-files](bugs/fixed/site-loses-linked-files.md) | B | A site lost the files that it linked to from beside its folder. | fixed |
| [site-overrules-charset](bugs/fixed/site-overrules-charset.md) | B | A site sent a page as UTF-8 though it named another encoding. | fixed |
| [site-restore-fails](bugs/fixed/site-restore-fails.md) | B | `restore` of a site's backup reported a failure. | fixed |
| [site-serves-damaged-file](bugs/fixed/site-serves-damaged-file.md) | B | A site's replica served damaged files with 200, and lost ones as 404. | fixed |
| [site-usage-dropped-in-orderly-steps](bugs/fixed/site-usage-dropped-in-orderly-steps.md) | B | A restart, a drain or a stop of all nodes dropped a site's requests from its bill. | fixed |
| [sleep-acts-as-sigstop](bugs/fixed/sleep-acts-as-sigstop.md) | B | A loop makes up its ticks, a timeout overtakes its answer, and a copy between files comes back short. | closed |
| [small-node-kills-within-limit](bugs/fixed/small-node-kills-within-limit.md) | B | The memory that a small node kept for itself got apps killed while a third of it was unused. | fixed |
| [small-state-dropped](bugs/fixed/small-state-dropped.md) | B | A sleep silently dropped empty packets, a UDP error, multicast groups, socket filters and a folder's attributes. | fixed |
| [socket-in-home-boots](bugs/fixed/socket-in-home-boots.md) | B | An app with a Unix socket in its home boots at each wake. | fixed |
| [spa-deep-link-404](bugs/fixed/spa-deep-link-404.md) | B | A SvelteKit single-page app gave 404 for all but its front page. | fixed |
| [stall-after-burst-boots](bugs/fixed/stall-after-burst-boots.md) | B | A disk that stood still for 5 s, after the node's own saves, made its awake stacks boot. | fixed |
| [starved-storm-boots-sleepers](bugs/fixed/starved-storm-boots-sleepers.md) | B | When all replicas were starved, a sleeping app booted on the one without its images. | fixed |
| [static-page-drops-folders](bugs/fixed/static-page-drops-folders.md) | B | After a static maintenance page, an app's next deploy had lost its `--persist`. | fixed |
| [stop-loses-device](bugs/fixed/stop-loses-device.md) | B | Where nodes share a machine, a stop booted a large app that had a file open in `/data`. | fixed |
| [stricter-detection-misjudges](bugs/fixed/stricter-detection-misjudges.md) | B | Stricter detection served a mock in place of a Flask factory, started FastAPI as WSGI, and refused a site with PDF.js. | fixed |
| [tenants-spend-certificate-orders](bugs/fixed/tenants-spend-certificate-orders.md) | B | Five or six apps with failing domains could spend all of the cluster's orders at the certificate issuer. | fixed |
| [terminal-keeps-half-a-letter](bugs/fixed/terminal-keeps-half-a-letter.md) | B | Erasing an `é` in the terminal of `run` left its first byte in the line. | fixed |
| [tmp-library-swapped](bugs/fixed/tmp-library-swapped.md) | B | After a wake, `dlopen` of a library in `/tmp` could return another one. | fixed |
| [tokens-pass-their-limit](bugs/fixed/tokens-pass-their-limit.md) | B | Tokens that were made at the same time passed an account's limit of 100. | fixed |
| [tracked-files-left-out](bugs/fixed/tracked-files-left-out.md) | B | A build dropped an app's own files in any folder named `node_modules`. | fixed |
| [tunnel-drops-unread-input](bugs/fixed/tunnel-drops-unread-input.md) | B | A client that writes much into a tunnel and closes without reading loses a part of its input, as it does with no tunnel. | closed |
| [tunnel-open-to-all](bugs/fixed/tunnel-open-to-all.md) | B | Every user of the client's machine could use an open `tunnel`. | fixed |
| [twice-restored-app-returns](bugs/fixed/twice-restored-app-returns.md) | B | An app that was lost and restored twice came back after its `destroy`, with its oldest data. | fixed |
| [twice-restored-forgets-first](bugs/fixed/twice-restored-forgets-first.md) | B | An app that was restored twice can lose a token or regain a removed domain, if its first cluster's archive is restored again. | fixed |
| [two-rq-schedulers](bugs/fixed/two-rq-schedulers.md) | B | After a sleep, a release ran two of RQ's schedulers, and delayed jobs ran twice. | fixed |
| [undecided-trial-keeps-files](bugs/fixed/undecided-trial-keeps-files.md) | B | The old code served a failed release's persisted files for good. | fixed |
| [undo-takes-cache-back](bugs/fixed/undo-takes-cache-back.md) | B | After an undone rewind, a durable cache served older values than clients had seen. | fixed |
| [unpublished-addresses-are-open](bugs/fixed/unpublished-addresses-are-open.md) | B | Apps can reach a node's API and peer ports at an address that a NAT maps to it, or that it gained in the last 15 s. | fixed |
| [updates-beside-awake-stacks](bugs/fixed/updates-beside-awake-stacks.md) | B | After a file that an awake stack held was updated, its new commands missed its locks on read-only files. With under 140 MiB free, PostgreSQL could load modules of another build. | fixed |
| [upgrade-freezes-folder](bugs/fixed/upgrade-freezes-folder.md) | B | After an upgrade, a persisted folder stopped following the releases if the first one dropped a file. | fixed |
| [upgrade-repeats-transaction-numbers](bugs/fixed/upgrade-repeats-transaction-numbers.md) | B | `db upgrade` began transaction numbers anew, so an outbox's reader could take new rows for old ones. | fixed |
| [upgrade-reserves-a-word](bugs/fixed/upgrade-reserves-a-word.md) | B | After an upgrade, a function that read a column `system_user` gave NULL, and the verb had said nothing. | fixed |
| [uv-installs-last-wheel](bugs/fixed/uv-installs-last-wheel.md) | B | A deploy with uv ran the last build's wheel, if that had been built again under the same version. | fixed |
| [visitors-look-local](bugs/fixed/visitors-look-local.md) | B | Every visitor came from 127.0.0.1, and a customer could take the platform's names. | fixed |
| [waiting-changes-swap](bugs/fixed/waiting-changes-swap.md) | B | A correction that set a variable to its present value lost to the mistake before it. | fixed |
| [wake-header-missing](bugs/fixed/wake-header-missing.md) | B | A response that waited for a wake could lack its `Tidewell-Wake` header | fixed |
| [wake-resets-scratch-folder](bugs/fixed/wake-resets-scratch-folder.md) | B | A scratch folder lost its own mode and time at each wake. | fixed |
| [wrapper-hides-mode](bugs/fixed/wrapper-hides-mode.md) | B | A site gets the values of `.env` in place of its mode's, if an unusual runner or a script's own variable passes that mode on. | fixed |
| [writers-exhaust-node](bugs/fixed/writers-exhaust-node.md) | B | Apps that wrote at once exhausted their home's memory, and it hung. | fixed |
| [yarn-keeps-old-archive](bugs/fixed/yarn-keeps-old-archive.md) | B | With Yarn 1, a redeploy ran the old code of a local archive that had changed. | fixed |
| [zero-taken-for-no-sample](bugs/fixed/zero-taken-for-no-sample.md) | B | A crashed app was billed as if it ran, and a wake without descriptors was billed no CPU. | fixed |
| [drained-node-not-retired](bugs/fixed/drained-node-not-retired.md) | C1 | Drained nodes that are stopped at once stay listed as down, and after a large shrink no remaining node can restart. | fixed |
| [moved-nodes-wait](bugs/fixed/moved-nodes-wait.md) | C1 | Two nodes that moved to new machines together waited for each other for ever | fixed |
| [recover-refuses-damage](bugs/fixed/recover-refuses-damage.md) | C1 | `recover` refused a stack with two damaged replicas and a whole one | fixed |
| [shard-lost](bugs/fixed/shard-lost.md) | C1 | A directory shard that had lost every copy could not be made again, so `ls` and a 64th of all names failed for good | fixed |
| [catch-up-fills-disk](bugs/fixed/catch-up-fills-disk.md) | C2 | A lagging or damaged replica without room for a second copy filled its disk and never caught up. | fixed |
| [damaged-release](bugs/fixed/damaged-release.md) | C2 | A damaged copy of a release's files was never mended. | fixed |
| [full-donor-stalls-drain](bugs/fixed/full-donor-stalls-drain.md) | C2 | A drain of a node whose disk stayed full could stall after that node had crashed | fixed |
| [unreadable-state-file](bugs/fixed/unreadable-state-file.md) | C2 | A replica with an unreadable sector in its checkpoint was never mended. | fixed |
| [full-node-own-files](bugs/fixed/full-node-own-files.md) | C3 | A node with a full disk could not start or be drained, and made `recover` refuse for the whole cluster | fixed |
| [full-node-stops-drains](bugs/fixed/full-node-stops-drains.md) | C3 | One node with a full disk kept the drain of another from ending | fixed |
| [renewed-image-meets-old-library](bugs/fixed/renewed-image-meets-old-library.md) | C3 | After a package update, a stack that was renewed could boot at its next wake, or be renewed onto the former files | fixed |
| [command-blocks-hand-over](bugs/fixed/command-blocks-hand-over.md) | C4 | An open `tidewell run` keeps a drain waiting, and makes a node's orderly restart empty the app's cache. | fixed |
| [drain-damaged-image](bugs/fixed/drain-damaged-image.md) | C4 | One damaged byte in a sleeping app's image makes the drain of its home hang. | fixed |
| [file-reader-blocks-close](bugs/fixed/file-reader-blocks-close.md) | C4 | An app that moved memory over a mapped file and exited, just after a wake, never started again. | fixed |
| [lost-learner-stays](bugs/fixed/lost-learner-stays.md) | C4 | A copy that a lost node had begun stayed in its group for ten minutes | fixed |
| [no-inodes](bugs/fixed/no-inodes.md) | C4 | A disk that ran out of inodes was not taken for full | fixed |
| [run-outlives-caller](bugs/fixed/run-outlives-caller.md) | C4 | A `tidewell run` command that passes its output to the app never ends, and the stack cannot sleep. | fixed |
| [undrain-undone](bugs/fixed/undrain-undone.md) | C4 | A delayed poll of `drain` undid `drain --undo`. | fixed |
| [drain-without-standby](bugs/fixed/drain-without-standby.md) | C5 | With `--no-standby`, a drain throws away sleeping stacks' memory and caches. | fixed |
| [hand-over-misses-images](bugs/fixed/hand-over-misses-images.md) | C5 | A drain beside a restart or another drain can boot a stack and empty its cache, although whole images exist. | fixed |
| [later-redis-loses-keys](bugs/fixed/later-redis-loses-keys.md) | C5 | A cache that a planned stop saved is lost if it next boots on a node with an earlier Redis, though `prepare-reboot` succeeded. | fixed |
| [missed-seal-boots](bugs/fixed/missed-seal-boots.md) | C5 | A replica that had missed the last seal booted the stack, and lost its cache. | fixed |
| [prepare-reboot-skips](bugs/fixed/prepare-reboot-skips.md) | C5 | `prepare-reboot` can skip a stack without saying so. | fixed |
| [redis-refuses-shutdown](bugs/fixed/redis-refuses-shutdown.md) | C5 | A Redis that is busy or has a password loses all keys at a clean stop, and `prepare-reboot` still reports success. | fixed |
| [refused-release-kills-app](bugs/fixed/refused-release-kills-app.md) | C5 | A release that is too large to store is refused, and takes the running app and its cache with it. | fixed |
| [reset-socket-fails-save](bugs/fixed/reset-socket-fails-save.md) | C5 | A save that is given up takes the pending `ECONNRESET` from a `SOCK_SEQPACKET` socket that has unread packets. | fixed |
| [stop-all-loses-keys](bugs/fixed/stop-all-loses-keys.md) | C5 | When all nodes were stopped together, an awake app could lose its cache | fixed |
| [successor-lacks-files](bugs/fixed/successor-lacks-files.md) | C5 | A drain after a package update could empty a cache. | fixed |
| [full-unix-socket](bugs/fixed/full-unix-socket.md) | C6 | An app with a full Unix socket boots at its wake. | fixed |
| [high-port-listener](bugs/fixed/high-port-listener.md) | C6 | An app that connects to its own listener on a port above 32767 can boot at its wake, with an empty cache. | fixed |
| [java-child-boots](bugs/fixed/java-child-boots.md) | C6 | A Java app that kept a child process lost its memory at every sleep, and booted at its wake. | fixed |
| [joined-mappings-overcommit](bugs/fixed/joined-mappings-overcommit.md) | C6 | An app whose untouched allocations add up to more than the node's memory boots at its wake. | fixed |
| [lazy-free-boots](bugs/fixed/lazy-free-boots.md) | C6 | Memory that an app had given back with `MADV_FREE` counted against its limit after a wake, so it could boot. | fixed |
| [loop-device-removal](bugs/fixed/loop-device-removal.md) | C6 | On a busy node, an app with SQLite open in `/data` now and then booted at its wake. | fixed |
| [mapped-file-permissions](bugs/fixed/mapped-file-permissions.md) | C6 | An app that maps a file of `/data` and then makes it read-only boots at its wake. | fixed |
| [nameless-file-over-quota](bugs/fixed/nameless-file-over-quota.md) | C6 | An app with a nameless file open in `/data` booted at its wake if the volume was past its limit | fixed |
| [open-etc-file](bugs/fixed/open-etc-file.md) | C6 | An app that has `/etc/hosts` or a similar file open as it sleeps boots at its wake. | fixed |
| [reaped-stat-open-boots](bugs/fixed/reaped-stat-open-boots.md) | C6 | An app boots after its next sleep if it holds open one of a reaped child's rarer files in `/proc`, such as `mountinfo`. | fixed |
| [relayed-reply-boots](bugs/fixed/relayed-reply-boots.md) | C6 | An app sleeps by a clean stop if it has a long reply unread on a connection that it opened while its database or cache was booting. | fixed |
| [room-for-copies-lags](bugs/fixed/room-for-copies-lags.md) | C6 | The memory that a woken app's forks were allowed for their copies could fall short of what the copies took | fixed |
| [slow-save-stops-database](bugs/fixed/slow-save-stops-database.md) | C6 | Beside an app with a large heap, a sleep can stop PostgreSQL and end its sessions. | fixed |
| [warm-app-cold-database](bugs/fixed/warm-app-cold-database.md) | C6 | An app that wakes from its image while its database boots finds its pooled connections reset. | fixed |
| [closed-connections-count](bugs/fixed/closed-connections-count.md) | C7 | Outbound connections that the app had closed used up its 512 while the far end hung | fixed |
| [keepalives-keep-awake](bugs/fixed/keepalives-keep-awake.md) | C7 | Idle apps with heartbeats or telemetry never fell asleep | fixed |
| [outbound-call-looks-idle](bugs/fixed/outbound-call-looks-idle.md) | C7 | An app was put to sleep in the middle of an outbound call, which was then reset | fixed |
| [failed-deploy-stops-workers](bugs/fixed/failed-deploy-stops-workers.md) | C8 | After a failed deploy of an app with a fixed `PORT`, its workers stay stopped until a request comes. | fixed |
| [hold-file-rewritten](bugs/fixed/hold-file-rewritten.md) | C8 | An app can be put to sleep while it rewrites `awake-until`. | fixed |
| [password-keeps-awake](bugs/fixed/password-keeps-awake.md) | C8 | An app that has a worker, and a password on its Redis, never sleeps by itself. | fixed |
| [past-wake-time](bugs/fixed/past-wake-time.md) | C8 | A move or sleep while a job is due can leave the stack asleep for good with its jobs unrun. | fixed |
| [queues-misread](bugs/fixed/queues-misread.md) | C8 | Jobs are misread from the queues, and are frozen or never woken for. | fixed |
| [renewal-drops-wake](bugs/fixed/renewal-drops-wake.md) | C8 | A renewal after a package update forgets the app's `wake-at`. | fixed |
| [restart-skips-schedule](bugs/fixed/restart-skips-schedule.md) | C8 | A restart of all of a stack's nodes across a due time loses that scheduled call, with no word in its log. | fixed |
| [schedule-meets-https-redirect](bugs/fixed/schedule-meets-https-redirect.md) | C8 | An app that insists on HTTPS never ran its scheduled jobs | fixed |
| [schedule-path](bugs/fixed/schedule-path.md) | C8 | A schedule whose path is no valid URL is accepted and never called. | fixed |
| [scheduled-call-cut](bugs/fixed/scheduled-call-cut.md) | C8 | A scheduled call is cut after 15 minutes, and its work is frozen. | fixed |
| [second-sidekiq-hides-job](bugs/fixed/second-sidekiq-hides-job.md) | C8 | After a long sleep, one Sidekiq's heartbeat could hide the job of another | fixed |
| [sidekiq-job-hidden](bugs/fixed/sidekiq-job-hidden.md) | C8 | Beside another worker that waits in `BRPOP` or `BLMOVE`, a Sidekiq job that began in the last 10 s can be frozen with no wake. | fixed |
| [usr-overlay-gets-no-image](bugs/fixed/usr-overlay-gets-no-image.md) | C8 | On some kernels, a node whose `/usr` is an overlay saved no images, so every wake was a boot. | fixed |
| [wake-given-up](bugs/fixed/wake-given-up.md) | C8 | A timed wake that falls into an outage of over 5 minutes never comes. | fixed |
| [work-looks-idle](bugs/fixed/work-looks-idle.md) | C8 | A worker that uses short connections, asynchronous commits or short-lived children is frozen as idle. | fixed |
| [boots-without-pause](bugs/fixed/boots-without-pause.md) | C9 | An app that could not start was booted four times a second. | fixed |
| [bulk-deploys](bugs/fixed/bulk-deploys.md) | C9 | In a very large cluster some deploys time out, and mass joins may overload the seeds. | fixed |
| [cut-waits-for-upload](bugs/fixed/cut-waits-for-upload.md) | C9 | A response that the app broke off stayed open while the client's upload was unfinished | fixed |
| [disk-stall-refuses](bugs/fixed/disk-stall-refuses.md) | C9 | One stall of a fast disk makes a node refuse requests after 1 s | fixed |
| [door-refuses-a-page-load](bugs/fixed/door-refuses-a-page-load.md) | C9 | A wake with only six requests waiting was refused as an overload | fixed |
| [fixed-port-deploy-drops](bugs/fixed/fixed-port-deploy-drops.md) | C9 | A deploy or restart of an app with a fixed `PORT` fails its open requests after 1 s. | fixed |
| [h2-upload-blocks](bugs/fixed/h2-upload-blocks.md) | C9 | One HTTP/2 upload that its app was slow to read blocked every other body on its connection | fixed |
| [pipelined-refusal](bugs/fixed/pipelined-refusal.md) | C9 | A pipelined request was refused by an idle app | fixed |
| [refused-after-kill](bugs/fixed/refused-after-kill.md) | C9 | Connections to PostgreSQL are refused for some milliseconds after it is killed. | fixed |
| [refused-upload-reset](bugs/fixed/refused-upload-reset.md) | C9 | A large upload that was refused got a reset in place of its 503 | fixed |
| [reset-unseen](bugs/fixed/reset-unseen.md) | C9 | A client's reset went unseen if it had sent more, and its request kept the stack awake | fixed |
| [sent-to-dead-home](bugs/fixed/sent-to-dead-home.md) | C9 | A request that came just after its app's home had died got a 502 that was not safe to retry | fixed |
| [stale-disk-estimate](bugs/fixed/stale-disk-estimate.md) | C9 | After one busy moment, wakes could avoid a node for good. | fixed |
| [stuck-disk-hangs](bugs/fixed/stuck-disk-hangs.md) | C9 | A request could wait without limit behind slow disks, or on a stuck read. | fixed |
| [two-misses-in-long-run](bugs/fixed/two-misses-in-long-run.md) | C9 | In half an hour of mixed faults, one held job ran 25 s late, and one request got 502 during `prepare-reboot`. | closed |
| [full-database-stuck](bugs/fixed/full-database-stuck.md) | C10 | A full database could refuse the `TRUNCATE` or `VACUUM` that would make room. | fixed |
| [cgroup-name-comes-again](bugs/fixed/cgroup-name-comes-again.md) | C11 | A node could fail to start because another removed its cgroup as a dead node's | fixed |
| [chaos-ignores-checks](bugs/fixed/chaos-ignores-checks.md) | C11 | The chaos test ignored ten of its checks, and passed or skipped where it could not make a slow disk | fixed |
| [dashboard-errors](bugs/fixed/dashboard-errors.md) | C11 | The dashboard blamed a healthy node for a lost quorum or a mistyped token, and showed some raw errors. | fixed |
| [deep-image](bugs/fixed/deep-image.md) | C11 | A container image with one very deep path makes the client run out of memory. | fixed |
| [domain-unlisted](bugs/fixed/domain-unlisted.md) | C11 | Adding and removing a domain at once can leave it served but not listed. | fixed |
| [dropped-lines-uncounted](bugs/fixed/dropped-lines-uncounted.md) | C11 | Log lines that are dropped just before a sleep are not counted. | fixed |
| [due-timers-crash-race-detector](bugs/fixed/due-timers-crash-race-detector.md) | C11 | The tests of `internal/store/group` crashed now and then with a segmentation fault | fixed |
| [far-wake](bugs/fixed/far-wake.md) | C11 | A `wake-at` at the end of the year 9999 makes `status` fail while the app sleeps. | fixed |
| [fault-tests-loosened](bugs/fixed/fault-tests-loosened.md) | C11 | Three tests were changed with no second reader, and one had been loosened. | fixed |
| [last-wake-untrue](bugs/fixed/last-wake-untrue.md) | C11 | The dashboard could show an older wake as the last one, or a wake with the wrong time. | fixed |
| [logs-lost-in-drain](bugs/fixed/logs-lost-in-drain.md) | C11 | What an app logged on a node is gone from `logs` once that node is drained. | fixed |
| [meter-keeps-cgroups](bugs/fixed/meter-keeps-cgroups.md) | C11 | Under cgroups v1, `tidelab bench cycle` ended with an error, and left its nodes' cgroups for good. | fixed |
| [status-untrue](bugs/fixed/status-untrue.md) | C11 | `status` and the dashboard could call a failing app awake or stopped. | fixed |
| [tests-left-to-chance](bugs/fixed/tests-left-to-chance.md) | C11 | Some tests failed by chance, or by the machine's load | fixed |
| [two-nodes-one-name](bugs/fixed/two-nodes-one-name.md) | C11 | `prepare-reboot` and `drain --undo` acted on either of two nodes that had one name. | fixed |
| [wake-not-taken-back](bugs/fixed/wake-not-taken-back.md) | C11 | An app that removes its `wake-at` can be woken all the same. | fixed |
| [absent-founders-await-each-other](bugs/fixed/absent-founders-await-each-other.md) | C | Two voters without a log waited for each other. | fixed |
| [absent-token-revoked-for-good](bugs/fixed/absent-token-revoked-for-good.md) | C | Revoking a token that did not exist kept every later token of that name out of restores. | fixed |
| [all-small-stacks-leave-at-once](bugs/fixed/all-small-stacks-leave-at-once.md) | C | An orderly stop shut the doors of all small stacks at once, so each waited for all the others. | fixed |
| [app-placed-without-its-postgres](bugs/fixed/app-placed-without-its-postgres.md) | C | A new database takes a version that only its home has, and a drain puts an app on a node without its version. | fixed |
| [app-with-no-copy-is-not-restored](bugs/fixed/app-with-no-copy-is-not-restored.md) | C | `restore-cluster` failed for an app whose nodes had all been removed. | fixed |
| [archive-misreads-stores](bugs/fixed/archive-misreads-stores.md) | C | The archive fell behind for an object in cold storage, a slow completion, or parts of unequal size. | fixed |
| [aside-files-fill-data](bugs/fixed/aside-files-fill-data.md) | C | A deploy that had no room to put its files aside left `/data` full. | fixed |
| [backup-fails-on-later-postgres](bugs/fixed/backup-fails-on-later-postgres.md) | C | On PostgreSQL 17, backups failed at `transaction_timeout`, and on a node that had started with 15 | fixed |
| [backup-needs-free-connection](bugs/fixed/backup-needs-free-connection.md) | C | An app that held every connection to its database could be neither backed up nor restored | fixed |
| [bad-port-is-ignored](bugs/fixed/bad-port-is-ignored.md) | C | `PORT=70000` or `PORT=abc` was accepted and ignored. | fixed |
| [blocked-job-frozen](bugs/fixed/blocked-job-frozen.md) | C | A BullMQ job that blocked its worker for over two minutes was frozen, with no wake. | fixed |
| [boot-ahead-waits-for-renewals](bugs/fixed/boot-ahead-waits-for-renewals.md) | C | After a crash, boots ahead of visitors wait until the node's renewals have ended. | fixed |
| [boss-backlog-fails-fork](bugs/fixed/boss-backlog-fails-fork.md) | C | A fork of an app with a million waiting pg-boss jobs failed to boot. | fixed |
| [boss-fork-never-sleeps](bugs/fixed/boss-fork-never-sleeps.md) | C | A fork with pg-boss never slept once its workers were on, unless its schedules were too. | fixed |
| [broken-off-handshakes](bugs/fixed/broken-off-handshakes.md) | C | Quick refusals could each cost a handshake that was broken off. | fixed |
| [build-hides-bytes](bugs/fixed/build-hides-bytes.md) | C | A build passed `--disk` with files that it had deleted, or with room reserved past their ends. | fixed |
| [build-waits-on-a-pipe](bugs/fixed/build-waits-on-a-pipe.md) | C | A named pipe made a build outlast its limit. | fixed |
| [busy-node-blames-app](bugs/fixed/busy-node-blames-app.md) | C | An app whose wake a busy node had refused was shown as `failing`, also through its next sleep. | fixed |
| [cache-bars-second-rewind](bugs/fixed/cache-bars-second-rewind.md) | C | A second rewind was refused for the size of Redis. | fixed |
| [calls-take-no-detour](bugs/fixed/calls-take-no-detour.md) | C | `domains remove` failed beside a cut link, since only streams went around one. | fixed |
| [certificate-lock](bugs/fixed/certificate-lock.md) | C | A node that died while it renewed a certificate left the name without HTTPS for two minutes | fixed |
| [command-outlives-caller](bugs/fixed/command-outlives-caller.md) | C | Through a second node, a command with unread input outlived its caller by up to an hour | fixed |
| [commands-files-cost-memory](bugs/fixed/commands-files-cost-memory.md) | C | A file that a command left in `/tmp` could kill the app at its next wake, or keep all later commands from running. | fixed |
| [common-apps-fail-at-first](bugs/fixed/common-apps-fail-at-first.md) | C | Some common apps do not work as they are first deployed, and nothing says what to add. | fixed |
| [compaction-stops-at-damage](bugs/fixed/compaction-stops-at-damage.md) | C | An image with a damaged block was never compacted, although the standby had that block. | fixed |
| [cramped-learner-spins](bugs/fixed/cramped-learner-spins.md) | C | A new replica that lacked room was tried every second for ever. | fixed |
| [crash-delays-celery-tasks](bugs/fixed/crash-delays-celery-tasks.md) | C | After a crash, the tasks that Celery's workers held came back an hour later. | fixed |
| [crash-delays-rq-jobs](bugs/fixed/crash-delays-rq-jobs.md) | C | After a crash, the jobs of an app with RQ's scheduler waited for up to a minute. | fixed |
| [crashes-pile-up-workers](bugs/fixed/crashes-pile-up-workers.md) | C | Each crash of a server left another set of workers running. | fixed |
| [crawl-kills-node](bugs/fixed/crawl-kills-node.md) | C | A burst of wakes gets the node killed for memory | fixed |
| [cron-days-read-otherwise](bugs/fixed/cron-days-read-otherwise.md) | C | A cron line such as `0 3 1-7 * */7` was called on more days than Debian's cron calls it. | fixed |
| [crowded-node-fails-backups](bugs/fixed/crowded-node-fails-backups.md) | C | Every backup on a node failed while its disk was within about 300 MiB of making some app's volume full. | fixed |
| [cut-destroy-keeps-name](bugs/fixed/cut-destroy-keeps-name.md) | C | After a fault had cut `destroy` short, every repeat failed | fixed |
| [cut-first-deploy-keeps-name](bugs/fixed/cut-first-deploy-keeps-name.md) | C | A first deploy whose client left at once left an empty app at `v0` | fixed |
| [cut-fork-cannot-be-repeated](bugs/fixed/cut-fork-cannot-be-repeated.md) | C | A fork that failed after its record could not be repeated. | fixed |
| [cut-log-looks-whole](bugs/fixed/cut-log-looks-whole.md) | C | A replica's log whose read failed halfway looked whole, and gained an empty line. | fixed |
| [cut-move-keeps-four-voters](bugs/fixed/cut-move-keeps-four-voters.md) | C | A move that a restart cut short kept four voters for ten minutes. | fixed |
| [cut-off-home-unaware](bugs/fixed/cut-off-home-unaware.md) | C | A home that was cut off held its open requests, and ran on, for as long as they were quiet | fixed |
| [cut-stream-keeps-app-awake](bugs/fixed/cut-stream-keeps-app-awake.md) | C | A WebSocket or upload whose entry was cut off kept its app awake for minutes. | fixed |
| [cut-undo-keeps-name](bugs/fixed/cut-undo-keeps-name.md) | C | A crash while a failed restore or first deploy was undone kept its name from being used. | fixed |
| [damage-looks-like-wrong-key](bugs/fixed/damage-looks-like-wrong-key.md) | C | Damage in the first hundred bytes of an archived object was reported as a wrong key. | fixed |
| [dashboard-misleads](bugs/fixed/dashboard-misleads.md) | C | The dashboard kept old warnings, hid new ones on a phone, and showed one account's app name to the next. | fixed |
| [dashboard-moves-selection](bugs/fixed/dashboard-moves-selection.md) | C | The dashboard lost or moved a selection in the log when lines that had come together scrolled away | fixed |
| [dead-node-keeps-vote](bugs/fixed/dead-node-keeps-vote.md) | C | A dead node keeps its vote for good after a drain that failed, or while its successor has no room. | fixed |
| [deepest-folder-holds-nothing](bugs/fixed/deepest-folder-holds-nothing.md) | C | A file inside exactly 128 folders was refused, though the limit is 128. | fixed |
| [default-runtime-lists](bugs/fixed/default-runtime-lists.md) | C | The default list of Python's versions had gone, and only the first page of Ruby's was read. | fixed |
| [deleted-data-keeps-room](bugs/fixed/deleted-data-keeps-room.md) | C | What an awake app had deleted stayed on its replicas' disks | fixed |
| [deleted-room-comes-late](bugs/fixed/deleted-room-comes-late.md) | C | A full volume refused a write after a delete, on a starved node | fixed |
| [demotion-raises-level](bugs/fixed/demotion-raises-level.md) | C | A write in the middle of a demotion raises the format level past the demoted node. | fixed |
| [deploy-beside-wake-refuses](bugs/fixed/deploy-beside-wake-refuses.md) | C | A deploy that begins during a wake refuses all requests for as long as the waking request lasts. | fixed |
| [deploy-meets-undo](bugs/fixed/deploy-meets-undo.md) | C | A first deploy that was repeated at once was told that there is no such app | fixed |
| [deploy-stalls-rq-scheduler](bugs/fixed/deploy-stalls-rq-scheduler.md) | C | A new release or a crash can hold up RQ's delayed jobs for over ten minutes. | fixed |
| [deploy-waits-behind-slow-request](bugs/fixed/deploy-waits-behind-slow-request.md) | C | A deploy that stops the old version first refuses all requests for as long as one slow request lasts. | fixed |
| [destroy-deletes-the-bill](bugs/fixed/destroy-deletes-the-bill.md) | C | A customer who destroys an app, or lets a fork expire, deletes its usage before it is billed. | fixed |
| [destroy-fails-prepare-reboot](bugs/fixed/destroy-fails-prepare-reboot.md) | C | `prepare-reboot` failed if an app was destroyed while it ran. | fixed |
| [destroy-lifts-ceiling](bugs/fixed/destroy-lifts-ceiling.md) | C | A limited token could destroy its app and deploy it again, and so get the default limits in place of lower ones. | fixed |
| [destroyed-apps-build-stays](bugs/fixed/destroyed-apps-build-stays.md) | C | A destroyed app's last build stayed on its node for a week. | fixed |
| [domain-listed-not-served](bugs/fixed/domain-listed-not-served.md) | C | `domains list` kept a domain that was not served, or was another app's | fixed |
| [download-fills-disk](bugs/fixed/download-fills-disk.md) | C | `restore-cluster` could fill a disk while it downloaded. | fixed |
| [drain-crowds-zone](bugs/fixed/drain-crowds-zone.md) | C | A drain beside a node that is away for seconds leaves apps with two replicas in one zone, and does not say so. | fixed |
| [drain-cuts-build](bugs/fixed/drain-cuts-build.md) | C | A drain or a stop fails a deploy that is still building after 10 s, though deploys are to get 30 s. | fixed |
| [drain-refuses-uploads](bugs/fixed/drain-refuses-uploads.md) | C | A drain refuses a few requests whose body is over 32 KiB. | fixed |
| [dump-deadlocks-with-app](bugs/fixed/dump-deadlocks-with-app.md) | C | A backup failed with "deadlock detected" beside a loop that truncates several tables. | fixed |
| [durable-boot-freezes-node](bugs/fixed/durable-boot-freezes-node.md) | C | The boot of a durable Redis could freeze its whole node until it was killed. | fixed |
| [earlier-node-refuses-unclearly](bugs/fixed/earlier-node-refuses-unclearly.md) | C | What an earlier node could not do was refused without a word about upgrading. | fixed |
| [earlier-redis-cannot-replay](bugs/fixed/earlier-redis-cannot-replay.md) | C | After a takeover by a node with an earlier Redis, an app with a durable cache can stay down until it is moved back. | fixed |
| [emptied-replica-never-moves](bugs/fixed/emptied-replica-never-moves.md) | C | A follower that had given up its copy for lack of room was not replaced when a larger node joined, and its node could not be drained. | fixed |
| [equal-disks-move-stack](bugs/fixed/equal-disks-move-stack.md) | C | A large import on disks that are all equally slow can have its stack stopped as after a crash. | fixed |
| [errors-name-nodes](bugs/fixed/errors-name-nodes.md) | C | A customer could read a node's address or path in the error of a deploy or command, or in a 500. | fixed |
| [exec-outlasts-freeze](bugs/fixed/exec-outlasts-freeze.md) | C | A sleep could fail if a process with threads was in `exec` just then. | fixed |
| [expired-own-certificate](bugs/fixed/expired-own-certificate.md) | C | An expired certificate of the operator's was served although a valid one had been given | fixed |
| [expiry-cut-short](bugs/fixed/expiry-cut-short.md) | C | An expired fork kept its name and domains, and answered 503. | fixed |
| [failed-commit-leaves-cluster](bugs/fixed/failed-commit-leaves-cluster.md) | C | A restore that failed at its commit left the database over its quota | fixed |
| [failed-hand-over-holds-visitors](bugs/fixed/failed-hand-over-holds-visitors.md) | C | An app that could not start after a hand-over held each visitor for two minutes, with no end. | fixed |
| [failed-home-is-not-booted-ahead](bugs/fixed/failed-home-is-not-booted-ahead.md) | C | An app whose home's disk has filled under it is not booted ahead elsewhere, so its next visitor waits for the boot. | fixed |
| [false-standstill](bugs/fixed/false-standstill.md) | C | A node took a pause of its process, or a leap of one peer's clock, for a standstill of its machine, and exited. | fixed |
| [far-file-times-wrap](bugs/fixed/far-file-times-wrap.md) | C | A file in /data that was dated 2400 read back as 1815. | fixed |
| [far-release-times-wrap](bugs/fixed/far-release-times-wrap.md) | C | A release's file that was dated after 2262 got a time in the past. | fixed |
| [files-passed-over-in-silence](bugs/fixed/files-passed-over-in-silence.md) | C | `deploy` passed over `.env.local` and `Procfile.txt` without naming them. | fixed |
| [filled-volume-in-used-data](bugs/fixed/filled-volume-in-used-data.md) | C | An app that has written in `/data` does not get an image's new `VOLUME` there if the image has files in it. | fixed |
| [first-connections-reset](bugs/fixed/first-connections-reset.md) | C | Connections that waited for Redis to be made were reset past 512. | fixed |
| [first-deploy-dies-before-its-log](bugs/fixed/first-deploy-dies-before-its-log.md) | C | A first deploy whose node died between the name and the log could never be repeated. | fixed |
| [flapping-node-blocks-reboots](bugs/fixed/flapping-node-blocks-reboots.md) | C | A demoted node that returns and dies again makes every later reboot wait for it. | fixed |
| [fleet-share-hid-boots](bugs/fixed/fleet-share-hid-boots.md) | C | A plain `fleet-share` did not tag an awake stack's answer as a cold start if only its new boot showed that. | fixed |
| [follower-holds-log](bugs/fixed/follower-holds-log.md) | C | While one replica was away, the other follower kept a sleeping stack's log open and in memory for 30 s. | fixed |
| [fork-forgets-demoted-voter](bugs/fixed/fork-forgets-demoted-voter.md) | C | A fork that was made beside a demoted node had no place for it, and so stayed down after `remove` of a second node. | fixed |
| [fork-inherits-ceiling](bugs/fixed/fork-inherits-ceiling.md) | C | A limited token could raise a fork's limits to its parent's ceiling. | fixed |
| [former-home-keeps-drafts](bugs/fixed/former-home-keeps-drafts.md) | C | A node that a busy stack had left kept up to four times its image on disk. | fixed |
| [former-standby-keeps-images](bugs/fixed/former-standby-keeps-images.md) | C | A replica that had once been a stack's standby kept its spent images for good. | fixed |
| [four-voters-lose-zone](bugs/fixed/four-voters-lose-zone.md) | C | A move that gave way left an app's quorum to one zone | fixed |
| [freed-disk-refuses-takeover](bugs/fixed/freed-disk-refuses-takeover.md) | C | A node that had handed an app away for a short disk refused it for two more minutes, though it had room again. | fixed |
| [full-branch-name](bugs/fixed/full-branch-name.md) | C | `--ref refs/heads/BRANCH` found only a URL's default branch. | fixed |
| [full-data-bars-boot](bugs/fixed/full-data-bars-boot.md) | C | After a failed deploy, an app with a full `/data` could neither boot nor run `rm`. | fixed |
| [full-data-does-not-restore](bugs/fixed/full-data-does-not-restore.md) | C | The backup of a full `/data` could not be restored under the same limit. | fixed |
| [full-disk-ends-redis](bugs/fixed/full-disk-ends-redis.md) | C | A durable Redis exits at each write while there is no room for its file. | closed |
| [full-link-cuts-downloads](bugs/fixed/full-link-cuts-downloads.md) | C | Hundreds of downloads on a full link got more of their number broken off than on a plain server. | fixed |
| [grant-fails-backup](bugs/fixed/grant-fails-backup.md) | C | A backup failed if `GRANT` or `REVOKE` was run on a schema during each of its three dumps. | fixed |
| [h2-answer-ends-late](bugs/fixed/h2-answer-ends-late.md) | C | A response to an open HTTP/2 request ended 30 s after the app had closed | fixed |
| [h2-no-content-has-length](bugs/fixed/h2-no-content-has-length.md) | C | Over HTTP/2, a 204 with a `Content-Length` failed at the app's home. | fixed |
| [h2-tail-is-cut](bugs/fixed/h2-tail-is-cut.md) | C | An HTTP/2 client that needed over two minutes to read what was already in its own socket could fail before the end of a download. | fixed |
| [half-of-the-processors](bugs/fixed/half-of-the-processors.md) | C | Workers that were to take half of the processors took up to twice all of them. | fixed |
| [half-there-app-asks-to-retry](bugs/fixed/half-there-app-asks-to-retry.md) | C | A command for a half-made or half-destroyed app said that the node does not hold the stack, and to try again. | fixed |
| [held-ask-misses-successor](bugs/fixed/held-ask-misses-successor.md) | C | A drain that begins during a save can lose the cache, with no fault. | fixed |
| [hitch-excuses-slow-disk](bugs/fixed/hitch-excuses-slow-disk.md) | C | A home whose processors stall now and then keeps a busy app on its throttled disk. | fixed |
| [http10-over-tls](bugs/fixed/http10-over-tls.md) | C | `curl --http1.0` could not connect over HTTPS | fixed |
| [hung-upload-holds-on](bugs/fixed/hung-upload-holds-on.md) | C | An upload to the archive that hung was given up only after 6 hours. | fixed |
| [hyphens-get-no-certificate](bugs/fixed/hyphens-get-no-certificate.md) | C | An app with a name such as `my--shop` was deployed, and never got a certificate | fixed |
| [idle-device-taken](bugs/fixed/idle-device-taken.md) | C | An app with an SQLite database boots at its next wake if another program takes its loop device just after a sleep, by its name or among more than four at once. | fixed |
| [idle-stack-cpu](bugs/fixed/idle-stack-cpu.md) | C | An awake stack that does nothing takes about 0.6 of the CPU that it did, and the aim is half. | closed |
| [interrupted-client-blames-node](bugs/fixed/interrupted-client-blames-node.md) | C | A client that was sent a signal said that it had lost the node. | fixed |
| [issuer-outage-locks-out](bugs/fixed/issuer-outage-locks-out.md) | C | A short outage of the certificate issuer denied apps their certificates for three hours. | fixed |
| [jobs-without-wake](bugs/fixed/jobs-without-wake.md) | C | Jobs under a namespace, in another database or behind a rate limit slept with no wake. | fixed |
| [joining-node-drops-upload](bugs/fixed/joining-node-drops-upload.md) | C | A node that waited for its cluster reset large uploads, and did not answer HTTP/2 without TLS | fixed |
| [killed-node-leaves-mount](bugs/fixed/killed-node-leaves-mount.md) | C | A node that was killed in a wake could leave a dead mount. | fixed |
| [killed-upload-leaves-litter](bugs/fixed/killed-upload-leaves-litter.md) | C | A node that was killed in an upload left the unfinished object in the archive. | fixed |
| [lane-change-kills](bugs/fixed/lane-change-kills.md) | C | A woken app that faulted or moved memory without pause could be killed, with "watch a descriptor: file exists". | fixed |
| [large-cache-never-sleeps](bugs/fixed/large-cache-never-sleeps.md) | C | An app with a worker and five million keys never slept. | fixed |
| [large-index-fails-backups](bugs/fixed/large-index-fails-backups.md) | C | A large IVFFlat index failed every backup and restore. | fixed |
| [large-roll-never-ends](bugs/fixed/large-roll-never-ends.md) | C | A roll of thousands of nodes never ends, since some node or app is always unwell. | fixed |
| [last-moment-job-waits](bugs/fixed/last-moment-job-waits.md) | C | A job that an app's own timer gives Sidekiq or BullMQ in the last seconds before a sleep waited for the next wake. | fixed |
| [late-event-stream-is-cut](bugs/fixed/late-event-stream-is-cut.md) | C | A drain or an orderly restart cut every event stream that began after the order, however short. | fixed |
| [limits-of-recovery](bugs/fixed/limits-of-recovery.md) | C | Six limits of recovery, repair and old releases were looked at again, and stay. | closed |
| [locked-bucket-refuses-uploads](bugs/fixed/locked-bucket-refuses-uploads.md) | C | A bucket with Object Lock refused every upload, and no object could exceed 156 GiB. | fixed |
| [lone-node-ignores-its-copy](bugs/fixed/lone-node-ignores-its-copy.md) | C | Without a quorum, a node failed the handshake though it had a copy of the certificate | fixed |
| [long-command-fails-late](bugs/fixed/long-command-fails-late.md) | C | A command of 128 KiB or more was accepted, and could not start. | fixed |
| [long-log-line-loses-a-letter](bugs/fixed/long-log-line-loses-a-letter.md) | C | A log line of over 16 KiB lost a character where it was split. | fixed |
| [long-replay-never-boots](bugs/fixed/long-replay-never-boots.md) | C | A durable Redis repeated all its work at a boot, and past five minutes never came up. | fixed |
| [lookalike-keys-wake](bugs/fixed/lookalike-keys-wake.md) | C | An app's own keys passed for a Sidekiq namespace. | fixed |
| [lookups-dropped](bugs/fixed/lookups-dropped.md) | C | Name lookups past 64 at once failed. | fixed |
| [lost-folder-heals-late](bugs/fixed/lost-folder-heals-late.md) | C | A replica's folder that was lost while its node was down could stay lost until its stack's next wake. | fixed |
| [lost-page-stops-loads](bugs/fixed/lost-page-stops-loads.md) | C | One lost page ended all loading ahead for its process, which then took a fault for each of the others. | fixed |
| [mark-says-unmounted](bugs/fixed/mark-says-unmounted.md) | C | `mark` and `fork` could fail with "volume was unmounted", which did not say what became of them. | fixed |
| [meta-keys-bar-sleep](bugs/fixed/meta-keys-bar-sleep.md) | C | An app with a worker never slept if it had many hashes named like `user:ID:meta`. | fixed |
| [missing-workdir](bugs/fixed/missing-workdir.md) | C | An image whose `WORKDIR` is a folder that the app's own `/data` lacks, does not start. | fixed |
| [move-bounces-off-home-without-postgres](bugs/fixed/move-bounces-off-home-without-postgres.md) | C | `move`, `run` and other verbs failed with "its home keeps moving" after the app's home had restarted without the database's PostgreSQL. | fixed |
| [move-to-own-home-fails](bugs/fixed/move-to-own-home-fails.md) | C | `move` to the node that is an app's home already fails while requests keep coming. | fixed |
| [moved-to-prepared-node](bugs/fixed/moved-to-prepared-node.md) | C | A sleeping app that is moved onto a node after its `prepare-reboot` boots with an empty cache, if no node can then run its images. | fixed |
| [moving-import-is-cut](bugs/fixed/moving-import-is-cut.md) | C | An import that made steady progress on a slow disk got 502 after 35 s. | fixed |
| [named-semaphore-boots](bugs/fixed/named-semaphore-boots.md) | C | Python's `multiprocessing` with `spawn` or `forkserver` booted at every wake. | fixed |
| [new-volume-in-used-data](bugs/fixed/new-volume-in-used-data.md) | C | An app that had files in `/data` did not get an image's new `VOLUME` there. | fixed |
| [newer-rq-never-sleeps](bugs/fixed/newer-rq-never-sleeps.md) | C | An app with RQ 2.10 or later and a scheduler never slept. | fixed |
| [next-owner-gets-no-certificate](bugs/fixed/next-owner-gets-no-certificate.md) | C | An app got no certificate because of the failed orders of its name's last owner. | fixed |
| [node-command-refuses-database](bugs/fixed/node-command-refuses-database.md) | C | With `sslmode=require`, Node's driver failed in a `release:` line and in `run`. | fixed |
| [node-pg-sslmode-require](bugs/fixed/node-pg-sslmode-require.md) | C | `sslmode=require` failed with Node's `pg`. | fixed |
| [odd-folder-name-fails-deploy](bugs/fixed/odd-folder-name-fails-deploy.md) | C | A folder whose name was not UTF-8 failed the deploy with "invalid argument". | fixed |
| [old-account-entry-is-active](bugs/fixed/old-account-entry-is-active.md) | C | If a loss takes an account back to before its suspension, its tokens work again, though its apps stay suspended. | fixed |
| [old-node-cannot-parse-shim](bugs/fixed/old-node-cannot-parse-shim.md) | C | An image with Node 12 could not boot. | fixed |
| [old-releases-uncounted](bugs/fixed/old-releases-uncounted.md) | C | The files of old releases that only points keep counted against no room | fixed |
| [older-state-stops-app](bugs/fixed/older-state-stops-app.md) | C | An older copy of the home's state file stopped the app for a minute. | fixed |
| [one-stall-halves-the-hold](bugs/fixed/one-stall-halves-the-hold.md) | C | One stall of a quarter of a second makes a node refuse requests after half of their 4.5 s | fixed |
| [operator-uses-up-audit](bugs/fixed/operator-uses-up-audit.md) | C | The operator's calls could lock a customer out for the day. | fixed |
| [orders-change-each-other](bugs/fixed/orders-change-each-other.md) | C | Planned steps that met changed each other's saves. | fixed |
| [outage-fires-no-alert](bugs/fixed/outage-fires-no-alert.md) | C | No alert fired when every node, the quorum or the metrics token was gone. | fixed |
| [outgrown-app-has-no-spare](bugs/fixed/outgrown-app-has-no-spare.md) | C | An app that has outgrown one replica's disk is down while another of its nodes restarts. | closed |
| [output-escapes-cpus](bugs/fixed/output-escapes-cpus.md) | C | Endless output cost the node a core, outside the app's `--cpus`. | fixed |
| [overload-spreads](bugs/fixed/overload-spreads.md) | C | One app's overload ends its own answers, uses up ports and cuts its neighbours' streams | fixed |
| [own-past-as-another-history](bugs/fixed/own-past-as-another-history.md) | C | The archive took an app's own past for another history, and kept it for good. | fixed |
| [own-postgres-folder](bugs/fixed/own-postgres-folder.md) | C | A PostgreSQL of one's own in a folder such as `/opt/postgresql-17` did not boot | fixed |
| [own-srid-fails-backups](bugs/fixed/own-srid-fails-backups.md) | C | A PostGIS database got no backup if a `geography` or generated column used an SRID of its own. | fixed |
| [package-json-refused](bugs/fixed/package-json-refused.md) | C | A `package.json` that npm takes was refused with an error about a Go struct. | fixed |
| [package-lacks-changelog](bugs/fixed/package-lacks-changelog.md) | C | The Debian package lacked the changelog, which its manual says to read before an upgrade. | fixed |
| [package-upgrade-prompts](bugs/fixed/package-upgrade-prompts.md) | C | An unattended upgrade of the package stopped at dpkg's question about `/etc/default/tidewell`. | fixed |
| [pair-with-damaged-log](bugs/fixed/pair-with-damaged-log.md) | C | While a node has lost its vote, one damaged log stops a stack until `recover`, even after that node returns. | fixed |
| [panic-ends-three-nodes](bugs/fixed/panic-ends-three-nodes.md) | C | A panic while applying one stack's record would have ended all three of its nodes, and again at each start. | fixed |
| [pause-in-save-kills](bugs/fixed/pause-in-save-kills.md) | C | A node that was paused for 20 s in the middle of a sleep killed the part that it was saving. | fixed |
| [paused-logs-are-cut](bugs/fixed/paused-logs-are-cut.md) | C | A long `logs` ended with an error if its reader, such as `less`, paused. | fixed |
| [pinned-thread-widened](bugs/fixed/pinned-thread-widened.md) | C | A thread that had pinned itself to one processor just before a sleep could wake with all of them. | fixed |
| [point-before-verb-fails-silently](bugs/fixed/point-before-verb-fails-silently.md) | C | A restore or a deploy went on in silence when the point before it failed. | fixed |
| [pointless-app-shows-no-lag](bugs/fixed/pointless-app-shows-no-lag.md) | C | On a full disk `status` showed no lag for an app whose writes the archive lacked. | fixed |
| [pooled-damage-waits-for-sweep](bugs/fixed/pooled-damage-waits-for-sweep.md) | C | Other apps read a damaged package file for up to ten minutes after one app's copy has been mended. | fixed |
| [postgres-timeout-counts-sleep](bugs/fixed/postgres-timeout-counts-sleep.md) | C | PostgreSQL's `idle_session_timeout` counted a sleep, once another of the session's timers rang. | fixed |
| [precedents-pile-up](bugs/fixed/precedents-pile-up.md) | C | A node kept a precedent for each app that it had stopped and did not boot again. | fixed |
| [prisma-8-has-no-migrate-deploy](bugs/fixed/prisma-8-has-no-migrate-deploy.md) | C | With Prisma 8 a new app got no migration and no notice, or failed at each deploy. | fixed |
| [read-only-data-refuses-restore](bugs/fixed/read-only-data-refuses-restore.md) | C | A restore failed if `/data` had the mode 555. | fixed |
| [rebalance-ends-commands](bugs/fixed/rebalance-ends-commands.md) | C | A move that only evened out load ended a command, a migration, a backup or a restore after 30 s | fixed |
| [reboot-awaits-wiped-node](bugs/fixed/reboot-awaits-wiped-node.md) | C | A rebooted node waited for one that had come back empty. | closed |
| [reboot-behind-cut-link](bugs/fixed/reboot-behind-cut-link.md) | C | A home that rebooted behind a cut link kept its apps down. | fixed |
| [recheck-deadlocks-node](bugs/fixed/recheck-deadlocks-node.md) | C | One bad block could deadlock a node, which then ignored SIGTERM. | fixed |
| [recover-after-remove](bugs/fixed/recover-after-remove.md) | C | `recover` through another node, straight after `remove`, said that the removed nodes must be removed. | fixed |
| [recover-fails-when-overtaken](bugs/fixed/recover-fails-when-overtaken.md) | C | `recover` could report a failure for a group that it had recovered. | fixed |
| [recover-picks-full-partner](bugs/fixed/recover-picks-full-partner.md) | C | `recover` paired a survivor with a full node although another had room. | fixed |
| [redis-timeout-counts-sleep](bugs/fixed/redis-timeout-counts-sleep.md) | C | If an app sets Redis's `timeout`, a sleep closes connections that the app would have kept alive. | fixed |
| [redis-trial-outlives-node](bugs/fixed/redis-trial-outlives-node.md) | C | A node that was killed while it tried Redis's file format left a `redis-server` running for good. | fixed |
| [ref-breaks-relative-submodule](bugs/fixed/ref-breaks-relative-submodule.md) | C | `deploy FOLDER --ref` failed on a submodule with a relative URL. | fixed |
| [refused-beside-own-loads](bugs/fixed/refused-beside-own-loads.md) | C | Requests were refused while the node loaded their app's heap from a good disk. | fixed |
| [refused-copy-is-retried](bugs/fixed/refused-copy-is-retried.md) | C | A node that had no room for a moving replica went on fetching it for ten minutes. | fixed |
| [refused-datagram-spoils-image](bugs/fixed/refused-datagram-spoils-image.md) | C | An IPv6 UDP socket with a pending refusal from an IPv4 address made every wake a boot. | fixed |
| [refused-fault-kills](bugs/fixed/refused-fault-kills.md) | C | After a wake, touching a `PROT_NONE` page whose stored copy was damaged could kill the app, which never needed that page. | fixed |
| [regain-test-guesses](bugs/fixed/regain-test-guesses.md) | C | The test of regained device numbers failed beside thousands of other mounts. | fixed |
| [release-of-404s-goes-live](bugs/fixed/release-of-404s-goes-live.md) | C | A release that gives only 404 goes live if the app has no health path. | fixed |
| [renamed-open-file-boots](bugs/fixed/renamed-open-file-boots.md) | C | An app boots without a clean stop if a shared file that it has open, or that file's folder, was renamed and replaced before its sleep. | fixed |
| [repeats-swamp-slow-cluster](bugs/fixed/repeats-swamp-slow-cluster.md) | C | A slow cluster swamped itself with repeated messages. | fixed |
| [restart-help-overpromises](bugs/fixed/restart-help-overpromises.md) | C | The help of `restart` said that it drops no requests, which the manual does not promise. | fixed |
| [restore-begins-without-its-postgres](bugs/fixed/restore-begins-without-its-postgres.md) | C | A restore from the archive, or a fork, failed if it began on a replica that lacked the database's PostgreSQL, though others had it. | fixed |
| [restore-invents-root-mode](bugs/fixed/restore-invents-root-mode.md) | C | A data.tar with no entry for `./` set /data to 755. | fixed |
| [restore-locked-out](bugs/fixed/restore-locked-out.md) | C | A restore could not replace a database that let nobody in | fixed |
| [restore-loses-root-mode](bugs/fixed/restore-loses-root-mode.md) | C | A restore lost the mode of /data itself. | fixed |
| [restore-needs-old-database](bugs/fixed/restore-needs-old-database.md) | C | A restore could not replace a database that did not start | fixed |
| [restored-app-waits-for-a-visit](bugs/fixed/restored-app-waits-for-a-visit.md) | C | After `restore-cluster`, an app's workers, jobs and timed work did not run until its first visit. | fixed |
| [restored-token-loses-apps](bugs/fixed/restored-token-loses-apps.md) | C | A token came out of `restore-cluster` without some of its apps. | fixed |
| [restores-crowd-each-other](bugs/fixed/restores-crowd-each-other.md) | C | Apps that fitted a disk could not be restored onto one of that size. | fixed |
| [rewind-counts-no-python-jobs](bugs/fixed/rewind-counts-no-python-jobs.md) | C | Before a rewind, the count of dropped jobs leaves out those of RQ and Celery. | fixed |
| [roll-acts-on-old-look](bugs/fixed/roll-acts-on-old-look.md) | C | `roll` restarts a node beside one that has died since it last looked, or beside a short disk. | fixed |
| [roll-check-ignores-placement](bugs/fixed/roll-check-ignores-placement.md) | C | `tidelab chaos` ends a run if `roll` restarts a node while another is away, even if the two share no stack. | fixed |
| [roll-outruns-reboot](bugs/fixed/roll-outruns-reboot.md) | C | `roll --reboot` takes a package's restart for the reboot, and takes two machines down at once. | fixed |
| [roll-trusts-old-disk-report](bugs/fixed/roll-trusts-old-disk-report.md) | C | `roll` restarts a node beside a disk that has filled in the last few seconds, and so stops the writes of the apps that they share. | fixed |
| [rolling-reboot-strands-stacks](bugs/fixed/rolling-reboot-strands-stacks.md) | C | Stopping the next node soon after a reboot stranded stacks. | fixed |
| [run-under-nohup](bugs/fixed/run-under-nohup.md) | C | `nohup tidewell run` from a terminal failed with "bad file descriptor". | fixed |
| [same-as-plain-linux](bugs/fixed/same-as-plain-linux.md) | C | Late times of access, locks on shared files and visitors from the proxy's address are as on plain Linux or behind nginx. | closed |
| [saved-image-cannot-wake](bugs/fixed/saved-image-cannot-wake.md) | C | A save took state that no wake could rebuild, so the app lost its memory with no stop signal. | fixed |
| [second-cell-loses-overlay](bugs/fixed/second-cell-loses-overlay.md) | C | An app that started beside a command could see new device numbers on its release's files after a wake. | fixed |
| [shard-maker-is-down](bugs/fixed/shard-maker-is-down.md) | C | A shard with no copy left could not be made again while the node with the lowest ID was down. | fixed |
| [shard-outage-reissues](bugs/fixed/shard-outage-reissues.md) | C | An outage of the directory deleted valid certificates. | fixed |
| [shared-disk-looks-empty](bugs/fixed/shared-disk-looks-empty.md) | C | Where several nodes shared a disk that other data had nearly filled, replicas went on moving to it until it was cramped. | fixed |
| [shared-folder-stays-away](bugs/fixed/shared-folder-stays-away.md) | C | A shared folder or file that was away at a wake stayed empty until the next sleep. | fixed |
| [shared-link-not-found](bugs/fixed/shared-link-not-found.md) | C | A socket, file or folder that was shared by a path with a link outside `/opt` was not found by that path. | fixed |
| [shared-link-with-dots](bugs/fixed/shared-link-with-dots.md) | C | A folder that is shared through a link is not found by that name if the link's target goes through `FOLDER/..`. | fixed |
| [shell-replaces-variables](bugs/fixed/shell-replaces-variables.md) | C | A variable named `PWD`, `IFS` or `PPID` reaches the app with the shell's value. | fixed |
| [short-cycle-writes-much](bugs/fixed/short-cycle-writes-much.md) | C | A monitor that wakes an app each minute costs its nodes' disks 2 to 4 TB of writes a year. | closed |
| [short-disk-holds-archive-back](bugs/fixed/short-disk-holds-archive-back.md) | C | On a nearly full disk, an app's writes were archived only once it slept. | fixed |
| [short-disk-stops-sweep](bugs/fixed/short-disk-stops-sweep.md) | C | A short disk stopped the sweep that would have freed it. | fixed |
| [short-heir-strands-app](bugs/fixed/short-heir-strands-app.md) | C | A pair goes on without a full disk, with an heir that can never catch up, and stays down once that disk has room. | fixed |
| [short-home-keeps-app](bugs/fixed/short-home-keeps-app.md) | C | An app could stay on a home that is short of disk, where its writes fail, for ten minutes after it last left that node. | fixed |
| [shortage-kills-resumed-part](bugs/fixed/shortage-kills-resumed-part.md) | C | A node that was short of descriptors could kill a part that it had just woken. | fixed |
| [shorter-history-frees-no-room](bugs/fixed/shorter-history-frees-no-room.md) | C | On a short disk, a shorter `--history` freed nothing for a day. | fixed |
| [sidekiq-behind-proxy](bugs/fixed/sidekiq-behind-proxy.md) | C | A new job of a Sidekiq behind a proxy could be frozen with no wake. | fixed |
| [sidekiq-cron-gets-no-wake](bugs/fixed/sidekiq-cron-gets-no-wake.md) | C | A sleeping app was not woken for a sidekiq-cron rule in English, in Rails' own time zone or in one of the gem's namespaces. | fixed |
| [silent-stacks-in-fleet-run](bugs/fixed/silent-stacks-in-fleet-run.md) | C | In the run on 171 machines three stacks never answered after nine machines were destroyed. | closed |
| [site-lacks-older-names](bugs/fixed/site-lacks-older-names.md) | C | A site gave 404 for a folder with an `index.htm`, and sent `.svgz` as an archive. | fixed |
| [skipped-calls-made-up](bugs/fixed/skipped-calls-made-up.md) | C | Scheduled calls that a suspension had skipped were made at a node's next start. | fixed |
| [sleep-waits-for-survey](bugs/fixed/sleep-waits-for-survey.md) | C | A request that called a sleep off waited for the survey that the sleep was waiting for. | fixed |
| [slow-hand-over](bugs/fixed/slow-hand-over.md) | C | A hand-over that takes over two minutes succeeds with the stack awake, and the drain then loses its cache. | fixed |
| [slow-issuer-never-issues](bugs/fixed/slow-issuer-never-issues.md) | C | A name never got its certificate if the issuer took over 30 s | fixed |
| [slow-poller-job-left](bugs/fixed/slow-poller-job-left.md) | C | An app fell asleep over a due job if its Sidekiq polled less than once a minute. | fixed |
| [slow-to-listen](bugs/fixed/slow-to-listen.md) | C | On a busy machine, a node could take over 2 s to listen. | fixed |
| [special-pages-get-wrong-type](bugs/fixed/special-pages-get-wrong-type.md) | C | A site's `404.html` was always called UTF-8, and `apple-app-site-association` plain text. | fixed |
| [spent-wishes-hide-a-wake](bugs/fixed/spent-wishes-hide-a-wake.md) | C | A thousand spent files in `/tmp/tidewell` silently hid a wake or a hold. | fixed |
| [stall-prices-streams](bugs/fixed/stall-prices-streams.md) | C | After one stall of a quick disk, its large reads stayed priced as a capped disk's, so wakes did without them. | fixed |
| [standby-withholds-block](bugs/fixed/standby-withholds-block.md) | C | A damaged page killed a woken app although its standby had that page, if the standby was an image behind. | fixed |
| [starting-node-refuses](bugs/fixed/starting-node-refuses.md) | C | At each orderly restart, a node answers 503 between opening its ports and joining its cluster. | fixed |
| [status-hides-destruction](bugs/fixed/status-hides-destruction.md) | C | `status` showed nothing amiss for an app whose destruction was recorded and not finished. | fixed |
| [stop-cuts-downloads](bugs/fixed/stop-cuts-downloads.md) | C | An orderly stop cut downloads that had only to leave the node's sockets. | fixed |
| [stop-cuts-https-requests](bugs/fixed/stop-cuts-https-requests.md) | C | One stream on a node's plain port made its orderly stop break off HTTPS requests. | fixed |
| [stop-cuts-relayed-deploy](bugs/fixed/stop-cuts-relayed-deploy.md) | C | An orderly stop of the node that a deploy was sent to cuts the deploy off, and an app with files then boots its old version again. | fixed |
| [stop-cuts-relayed-orders](bugs/fixed/stop-cuts-relayed-orders.md) | C | An orderly stop cut the commands and backups that the node only relayed. | fixed |
| [stop-cuts-slow-request](bugs/fixed/stop-cuts-slow-request.md) | C | An orderly stop breaks off a slow request of a busy app well within its 10 s. | fixed |
| [stop-outlasts-grace](bugs/fixed/stop-outlasts-grace.md) | C | A stop that meets a deploy, a stubborn old version and long polls runs out of time, and loses the cache. | fixed |
| [stop-resets-websockets](bugs/fixed/stop-resets-websockets.md) | C | An orderly stop of a node reset the WebSockets that only entered through it after 1.5 s, where they are promised 10. | fixed |
| [stop-waits-for-mending](bugs/fixed/stop-waits-for-mending.md) | C | A stop can spend its time for leaving groups on a move that mends a release. | fixed |
| [stop-waits-for-old-version](bugs/fixed/stop-waits-for-old-version.md) | C | A stop soon after a deploy holds every request for up to 55 s. | fixed |
| [stopped-roll-ends-renewals](bugs/fixed/stopped-roll-ends-renewals.md) | C | After a roll of reboots has stopped, its node renews nothing until it restarts. | fixed |
| [stopping-home-drops-request](bugs/fixed/stopping-home-drops-request.md) | C | A request that was sent to a node just as it ended an orderly stop could get a 502. | fixed |
| [stopping-node-blames-directory](bugs/fixed/stopping-node-blames-directory.md) | C | Verbs that were sent to a stopping node said that the directory had no quorum | fixed |
| [stopping-node-says-canceled](bugs/fixed/stopping-node-says-canceled.md) | C | A deploy through a node that is exiting fails with only "context canceled" | fixed |
| [supervisor-uses-apps-variables](bugs/fixed/supervisor-uses-apps-variables.md) | C | The workers' supervisor depended on the app's `PATH`, and overwrote some of its variables | fixed |
| [survey-loses-pieces](bugs/fixed/survey-loses-pieces.md) | C | A survey lost the touched pages that one of its rounds had no room to narrow down. | fixed |
| [surviving-token-loses-restored-app](bugs/fixed/surviving-token-loses-restored-app.md) | C | A token that outlasted its app's loss did not cover the restored app. | fixed |
| [takeover-loses-device](bugs/fixed/takeover-loses-device.md) | C | Where nodes share a machine, an app that was taken over booted after its next sleep if it had a file open in `/data`. | fixed |
| [throttled-crowd-cannot-sleep](bugs/fixed/throttled-crowd-cannot-sleep.md) | C | An app with dozens of busy processes and a small CPU limit could not be put to sleep. | fixed |
| [timeout-hides-failed-start](bugs/fixed/timeout-hides-failed-start.md) | C | `psql` on a PostgreSQL that could not start said only "context deadline exceeded". | fixed |
| [traffic-takes-high-ports](bugs/fixed/traffic-takes-high-ports.md) | C | After heavy traffic, a new version could not listen on a port above 32767 | fixed |
| [trap-caught-another-stack](bugs/fixed/trap-caught-another-stack.md) | C | The double activation test held a stack at the wrong step | closed |
| [trial-crowds-volumes](bugs/fixed/trial-crowds-volumes.md) | C | One app's backup made another app's writes fail for lack of disk | fixed |
| [trial-slow-with-many-views](bugs/fixed/trial-slow-with-many-views.md) | C | A backup took many times as long with many views, or with two materialized views that read each other | fixed |
| [tunnel-meets-a-move](bugs/fixed/tunnel-meets-a-move.md) | C | A tunnel that is opened while its app moves can fail, with no fault in force | fixed |
| [tunnel-speaks-no-tls](bugs/fixed/tunnel-speaks-no-tls.md) | C | A tunnel's local port refused a client with `sslmode=require`. | fixed |
| [tunnel-url-scheme](bugs/fixed/tunnel-url-scheme.md) | C | SQLAlchemy refused the URL that `tunnel` prints. | fixed |
| [unaware-home-strands-workers](bugs/fixed/unaware-home-strands-workers.md) | C | A home that came back at once with a damaged log left the app's workers down until a visitor came. | fixed |
| [unit-gives-up](bugs/fixed/unit-gives-up.md) | C | systemd gives a node up after five failed starts | fixed |
| [unread-fault-holds-others](bugs/fixed/unread-fault-holds-others.md) | C | One slow read stopped every other thread of a process at its next fault, discard or fork. | fixed |
| [unread-upload-hangs-answer](bugs/fixed/unread-upload-hangs-answer.md) | C | A chunked answer never ended if the app had stopped reading the upload | fixed |
| [unsavable-blocks-relief](bugs/fixed/unsavable-blocks-relief.md) | C | A node that is short of memory puts nothing to sleep if its idlest stack cannot be saved. | fixed |
| [unused-extension-bars-import](bugs/fixed/unused-extension-bars-import.md) | C | The empty table of a skipped extension failed an import. | fixed |
| [unwritable-node-stays-up](bugs/fixed/unwritable-node-stays-up.md) | C | A node whose disk refused writes stayed up, so its stacks stayed on two copies. | fixed |
| [unwritable-nodes-stop-wrongly](bugs/fixed/unwritable-nodes-stop-wrongly.md) | C | An idle node with a read-only disk stayed up, and three such nodes of four all stopped. | fixed |
| [url-as-domain](bugs/fixed/url-as-domain.md) | C | `domains add APP https://...` blamed a variable that is not set. | fixed |
| [url-breaks-asyncpg](bugs/fixed/url-breaks-asyncpg.md) | C | SQLAlchemy with asyncpg could not use `DATABASE_URL` until the app removed `?sslmode=disable`. | fixed |
| [verbs-need-current-files](bugs/fixed/verbs-need-current-files.md) | C | If the current release's files were lost, a deploy, a rollback, a backup and `psql` all failed | fixed |
| [view-refresh-keeps-dump-out](bugs/fixed/view-refresh-keeps-dump-out.md) | C | A backup was refused for as long as a job, with no pause, refreshed a materialized view and then truncated a table in one transaction. | fixed |
| [view-without-usr](bugs/fixed/view-without-usr.md) | C | A node that was short of descriptors could give a stack a sandbox without `/usr`. | fixed |
| [volume-in-data-missing](bugs/fixed/volume-in-data-missing.md) | C | An image's `VOLUME /data/uploads` was not there. | fixed |
| [vote-never-returns](bugs/fixed/vote-never-returns.md) | C | A demoted node never gets its vote back on disks that are nine tenths full. | fixed |
| [websocket-shortens-grace](bugs/fixed/websocket-shortens-grace.md) | C | With one WebSocket open, a deploy that stops the old version first gave open requests 3 s, and not 30. | fixed |
| [worker-ignores-interrupt](bugs/fixed/worker-ignores-interrupt.md) | C | Workers start with SIGINT and SIGQUIT ignored, so these do nothing to one that sets no handler itself. | fixed |
| [worker-lacks-its-packages](bugs/fixed/worker-lacks-its-packages.md) | C | A worker in another language than its server got no packages. | fixed |
| [workers-revived-once](bugs/fixed/workers-revived-once.md) | C | An app with workers was booted only once after a crash. | fixed |
| [workers-stranded](bugs/fixed/workers-stranded.md) | C | After a crash, workers stayed down if a tunnel came first, or the crash ended a rewind. | fixed |
| [working-set-fills-short-disk](bugs/fixed/working-set-fills-short-disk.md) | C | An app could not fall asleep on a disk that had room for its memory, but not for its working set as well. | fixed |
| [zone-crash-meets-move](bugs/fixed/zone-crash-meets-move.md) | C | A zone that crashes while a replica moves within it takes the app's quorum. | fixed |
| [zone-stop-meets-move](bugs/fixed/zone-stop-meets-move.md) | C | An orderly stop of a zone can break off an app's requests if one of its replicas is moving within that zone. | fixed |
