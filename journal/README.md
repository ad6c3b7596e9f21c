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
| [stock-debian](stock-debian.md) | What broke on Debian 13 | A record |
| [figures-before-the-policy](figures-before-the-policy.md) | The manual's figures up to `c14f7b6`, with CRIU's | A record |
| [earlier-figures](earlier-figures.md) | Measurements of code that has since changed | A record |
