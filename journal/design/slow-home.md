# Leaving a home whose disk is slow

Topic: Speed under load. A claim that times out is withdrawn; a slow disk gives its stacks up. Stands: withdrawals; scheduling replaced the detectors.

**Problem.** A fault run on four machines aimed disk caps at nodes that were being drained. Nothing was lost, but it broke three promises: a stack waited 10.2 s,
two sleeping stacks booted though they had images, and three moves were refused. We had [just fixed](pacing.md#a-disk-that-has-just-become-slow) two of those, or thought so.
So `tidelab chaos run` first got a loop disk for each node, which can be capped on one machine. The causes below were then seen and not inferred.

## A claim that times out

A wake's `activate` spends the images. On a disk that has just become slow the home gives up on it after 3 s, and it commits all the same.

| Option | Verdict |
|---|---|
| Offer the wake to the standby once a sync has been slow | What we had. The first slow sync can be the claim's own |
| Wait for the claim however long it takes | Keeps the images, and breaks the 10 s |
| A record that gives the images back | It needs the slow home to write, or a new format. Not built |
| The home tells the others that it will never act on the claim | Chosen. The next `activate` names the revision that it rests on, so only one can follow the withdrawn claim |

A withdrawal is a fact about a process and not about a disk, so it needs no storage. It also makes giving up cheap, so a home whose disk is clearly the slower one now does so after 200 ms.
With real nodes and a claim that hangs, the standby answered from images in 0.72 s. In 100 simulated seeds 35,542 images ran, and none twice.

"Slow" was at first a fixed limit. That would have every node give way to every other when all disks are slow, or share one device. A home now asks its peers, and gives way
only to one that is four times quicker.

## A drain behind a stream

The checker's runs had always shown waits of 0.5 to 2.6 s with no fault in force, which we had put down to busy processors. Most were drains, and one was 8 s. A leaving home held
every new request while it gave open ones 10 s to end, and a WebSocket never ends.

| Option | Verdict |
|---|---|
| Cut streams at once | Breaks long uploads and downloads that would have ended |
| Serve new requests throughout, and cut everything at 10 s | A busy stack is never empty, so requests that had just begun would be cut |
| Hold for 0.5 s; if someone is left, serve again until the count falls, and retry (`d43aaef`) | Wrong. Under steady load the count never falls: of 200 requests that took 3 s, it cut 26. And each trial put a wake over 500 ms |
| Serve until those who were inside have gone; then hold, for those who came meanwhile and are no streams | Chosen. It needs the proxy to say what is a stream, which the third option had tried to guess from time |

Each of the two steps has 10 s. A long poll that arrived in the first looked like any request, and held the others through the second: in the simulation, polls of 3 s held them for 3.1 s.
No limit on time tells a poll from a slow request, so a shorter second step would cut both. What differs is who has to wait: only a request of the same route is likely to be
as slow. So after 0.5 s the hold narrows to the routes of those who are left, with segments that contain a digit taken as equal, and they get their 10 s while the rest are served.
That cuts nothing that was not cut before, and no other request waits a second, whether the polls last 3 s or a minute. After two such rounds the hold is complete, so that a drain ends.
An app with a single route for everything gains nothing.

The hold then lasts for the save and the copy, which ran as background work: a tenth of the disk's time while any other stack faults. Both nodes now rank them with cold starts.
The test was SIGTERM for the home of an app that had rewritten 200 MB, beside four stacks that woke and slept without a pause on the other two nodes, all on 8 busy cores.
In alternating runs the longest gap between its answers fell from 1.9, 2.8 and 2.0 s to 1.0, 1.3 and 1.1.

## Images after a change of replicas

A rebalance and two drains in a row left a stack's owner a replica again, with an empty folder. The others ask the owner first, and it booted. It now asks who holds the images,
and declines if anyone does. And whoever holds them looks for a second copy when a change of members ends.

Our first version looked at every step of such a change. A scripted test then killed the home after seeing the new copy, before the repair had ended, and the stack had no quorum.
A copy made that early buys nothing for the same reason, so the product waits for the end.

## What the next run found

| Seen | Cause | Change |
|---|---|---|
| A stack woke on a capped disk after a drain, and then booted elsewhere | Only an owner offered wakes, so that two nodes could not pass one to and fro, and the owner had gone | Any holder offers. An offered wake is never offered on |
| A stack that had just woken stayed 17 s on a disk at 200 IOPS | The proof of a slow disk was the stack's own log, and an app that waits for pages hardly commits | A crowd that waits for pages on a disk whose reads crawl, beside a replica that is four times quicker, is proof as well. The first version forgot to ask about the pages, and would have moved an app that needed no disk |
| A sleeping stack got 503 for as long as its home's disk was full | The log has room in hand, so the claim committed, and then no mount point could be made | A nearly full disk offers its wakes, and a failed mount gives the stack up |
| The test for that got an old owner from `status` | A replica that cannot confirm its state answered from what it knew, which is meant for a lost quorum | It first asks whether another knows more |
| Requests for a sleeping stack waited for as long as its home had 10 IOPS | Our own new check for missing images opened three manifests for each request, past the page cache. Every wake paid that too | Routing only looks whether the files are there |
| The same, for a stack that had just been sealed | The session's clean-up was waited for without limit | From an outpaced disk it is waited for 2 s |
| At 200 IOPS half the moves came after 7 to 9 s, not 4 | The measured speed of reads takes seconds to follow a cap, and until then waits for pages excused the disk | Slow syncs beside a quicker replica count at once |
| A stack that woke just after a cap stayed 12 s | The door refused all but 9 requests, so there never was a crowd | On a crawling disk, refusals count as one |

## When a home gives way

| Fault | What happens |
|---|---|
| The home's syncs take over 1 s, and the other two replicas' do not | A stack with an open request moves after [about 6 s](../bugs/fixed/stall-after-burst-boots.md), as after a crash. A drain may wait for that disk. |
| The home's disk is outpaced: it does under about 700 IOPS, and another replica's is four times quicker | It offers wakes to their standbys, and withdraws a claim that takes 200 ms. Either way the stack wakes from its images. |
| An awake stack's disk is outpaced, or its commits lag 15 ms behind both other replicas' | The stack moves after about 4 s, as after a crash, if its requests queue for the disk or are refused. A lone slow request is left to finish. |
| The lag is of 256 KiB or more, as in an import | It [does not count](../bugs/fixed/equal-disks-move-stack.md) while the other disks are slow too. Without a crowd, a step must take 7 s. |
| The node's own build or chores keep its disk busy | A stack [stays](../bugs/fixed/build-evicts-neighbours.md) unless one step takes 10 s. |
| A node is drained whose disk is outpaced | Requests wait for the stack to be saved and copied. They once waited only 2 s, which [emptied caches with no fault](../bugs/open/starved-hand-over-refuses.md#fixed-a-planned-step-no-longer-judges-its-disk). |
| The disk is outpaced as an idle sleep ends | A request waits 2 s for the clean-up, and then the stack boots elsewhere. |
