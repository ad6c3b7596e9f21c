# One short disk is a faulty replica

Topic: Data and ownership. A quorum with room outvotes a short disk, which is left behind and moved, and a new disk fills as far as its neighbours.

**Problem.** Every [rule for room](who-gives-way.md) went by the fullest replica. Testers, who are models, showed at `53947997`:

- 15 s with 200 MB free on one follower dropped all of an app's automatic points, which held 36 KiB.
- With 100 or 40 MB free on one follower, 0 of 964 inserts worked. With 10 MB or none, 208 of 208 did: a full disk was survived, and a nearly full one was not.
- The follower's last report went on refusing writes after it was stopped.
- A durable Redis exited at each expiry, and so stayed down though nobody wrote.
- An empty disk beside two that were half full never got its replica.

## Who decides

One predicate, `room.Disks.Outvote`, serves the volumes, the history, the follower and the home: a disk is outvoted if a quorum has 256 MiB more free.

| Option | |
|---|---|
| The fullest, as before, and move the replica | No cure with three nodes, and points go long before a move ends |
| Always the second fullest | Equal disks differ by a few MiB. The third would be left behind for those few writes, just as the app has least room to catch up |
| Wait some minutes before points go | Cures the 15 s, and not an hour. Writes are still refused |
| **Outvoted by a margin** | Chosen. Disks that fill at one pace behave as before |

A node that is down has no vote on writes, so a short disk beside it decides: the quorum needs it. On points it keeps its last vote, and one never heard from counts as roomy.
The first draft used one rule for both. A reboot beside a short disk would then have dropped the history, which is the same bug one fault later.

## Leaving a follower behind

Ignoring its report is not enough: the app would then fill that disk to its last byte, and stop the other apps' replicas there.

| Option | |
|---|---|
| Let it fill, as a full disk is survived | One tenant could fill a disk |
| The leader stops sending | It hears of a disk every 3 s, and a bulk load writes hundreds of MiB in that time |
| The follower stops where the volume used to | With 8 GiB free a copy would be given up that might have lasted for weeks |
| The follower stops all groups at one floor | Thousands of small apps would lose a copy for one that writes much |
| **Below 256 MiB, each group takes a third as much as it leaves** | Chosen. It needs no size, and the heaviest writer stops first. What it takes lies in the log and in the volume for a while, so a half left no slack |

The follower only ignores messages with entries, which Raft must bear anyway. It keeps its log and its vote, so safety rests on nothing new, and no format changes.
Gossip may be wrong about the other two. So a follower that sees the leader's commit stand still for 2 s takes entries again, whatever it believes, and 4 MiB more once commits go on.
The first version waited 300 ms, and then took everything for 10 s. On a busy machine its test filled the disk to the last byte: a hitch of another disk looks the same, and the home went on writing at full speed.

A replica's own stale data may be what keeps the disk short, after the app has deleted it. So it tries a diff once a minute, which stops at 128 MiB free. After two failures the existing rule
[makes way](../bugs/fixed/catch-up-fills-disk.md) for a whole copy. A voter that no quorum waits for now rests between such tries as a learner does; it used to try every second.

**Cost.** An app that has left a follower behind is on two copies, where it used to be on three and refuse writes. If a second node fails, it is down until either has recovered.

## The home

A home cannot be left behind, as it reads its own volume. It hands over by the drain's path, half way between short and the old refusal, so that its images still fit.
Meanwhile a volume treats the home's disk as one of 128 MiB would. Ignoring that disk wholly would let a fast writer fill it before the hand-over's grace had ended.
The first version tried the save again and again when the images did not fit. With 60 MiB free, 20 of 21 inserts failed and the app never left. The second stopped cleanly after one such failure, which [emptied a large cache](../bugs/fixed/short-home-empties-cache.md). It now stays while it can write, and stops only then.
It also went by gossip, and put an app to sleep for a replica that had died a second before. `TestFullDiskOnTheHome` caught that. Both others must now answer first.
Trying a gentle sleep every few seconds before that was dropped: each try freezes a busy app. A stack leaves a node once in ten minutes, since its images may make the next home short.

## Moving

The short node moves its own replica, by the same job as a drain, so its images go along. Having the others replace it as lost would also work for a node of the last release, but would drop those images.
The target must not be even tight afterwards. The move waits 30 s, so that a brief shortage copies nothing.

## Refilling

A new replica leaves a tenth of the disk more than tenants do, so tenants can fill a cluster beyond what repair would put back.

| Option | |
|---|---|
| Drop the tenth | Repair after one lost node would [again](repair-brake.md#the-floor) push every survivor to where its largest tenant is refused |
| Any node may fill as far as its neighbours | It needs slack, and then each node lowers the bar for the next, to the same end |
| Only at a retired node's address | Misses a new machine |
| **A node in its first day, while another is retired, down to 3/4 of the neighbours' median room** | Chosen. Only new nodes go below the floor, so the bar does not sink |

In a cluster's own first day all nodes are new, and the bar can sink after a `remove`. A node's age is the birth time of its `groups` folder.

## Beside the last release

An old home still goes by the fullest disk. An old follower cannot stay behind, so it keeps its say on writes until it is upgraded. We first outvoted it too, taking its full disk as harmless. A tester showed that an app at home there then crashed and lost its cache, in 3 runs of 3.

## A test that raced with a checkpoint

`TestAHomeTooShortForTheImagesHandsOverByACleanStop` failed once in CI: the home's disk was full to its last byte, and stayed so. The test loads 89 MB into a table and then leaves 48 MiB free.
But PostgreSQL still held part of that table in memory, and a volume never refuses a checkpoint the pages that a table already has. On a quiet machine it had 34 MB left to write, and the disk dipped to 26 MiB.
With 6 MiB left, the same failure showed at once. That is a disk that has failed under an awake app, which `TestFullDiskOnTheHome` covers, and not the case that this test names. It now makes a checkpoint before it takes the room.

Our first guess was the save, which also fills a disk to the end before it fails. It gives the room back within 100 ms, so it could not explain two minutes.
Reserving the home's blocks for every page that a table has would cure the case itself, at an `fallocate` for each extension. It was not built: a disk that fills by the app's own writes is left at 256 MiB, which covers PostgreSQL's buffers.
The run also showed a warning for each call to a paused replica, 80 a second. The pause is now logged once.

## What is left

- One release can take an outvoted disk down to 32 MiB, if it had over 256 MiB when the files began to arrive.
- A replica that can never fit tries a whole copy about once a minute.
- A save that does not fit takes the last byte of the disk for a moment, in which another replica's write can fail.

## Each case of a short node

If the app's other two nodes are up and have 256 MiB more free, the short one counts as a faulty replica. Writes, points and deploys go by the other two.

| The short node | What happens |
|---|---|
| Any replica | After 30 s it moves, if a node has ample room. Above 256 MiB free it moves only where its zone and machine stay as separate. |
| A follower with under 256 MiB | It is left behind in each app that has written a third as much as is still free, and `status` lists it as `behind`. It catches up when it has room. If two tries to catch up fail, usually a minute apart, and both others are whole, it gives up its old copy to make room for a new one. If that does not fit either, the others replace it as a lost one. |
| The home of a sleeping app | Another replica becomes the home, within about 30 s. |
| The home of an awake app | It hands the app over as in a drain, once it has less free than half the app's data and 256 MiB, unless room returns first. If its images do not fit, it stays until its writes are about to be refused, at 96 to 160 MiB free. Then it stops cleanly, and boots on the other node. If a volatile cache's keys do not fit either, it boots where it is, with them. Once a write to its database or `/data` has been refused, it [leaves without them](../bugs/fixed/short-home-empties-cache.md#later), and its log says so. |
| Under 32 MiB | The disk has failed. A follower stops at its first failed write, and an awake app leaves such a home as after a crash. |

Every confirmed write is still on two disks. But an app that has left a follower behind has no replica to spare: if a second node fails, the app waits until that one returns or the short one has room to catch up.
With two short disks, one beside a node that is down, or a single node, [writes are refused](../../docs/volume.md#when-it-is-full) in time.
