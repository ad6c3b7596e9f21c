# Contradictions and narrowed promises

Topic: Tests and measurements. Where the manual contradicted itself, or promised less than was asked: what is fixed, what is a known issue, and what is a limit. Stands: yes.

A reader, a model, compared the manual of `5369cf9` with itself (X) and with the five promises that the project was set (N). These are the verdicts.

*Text* means that the product was right and a page was not. A *limit* cannot be avoided, or only by giving up another promise. A *known issue* is open, and is in the README.
The easy way out was to call each caveat a limit. So whatever a better implementation could remove counts as a known issue, even where the manual had always admitted it.

| | Subject | Verdict |
|---|---|---|
| X1 | A 504 never reached the app, or may have | Text: it never did. Its header stays `unknown`, which errs on the safe side |
| X2 | A restart breaks no request off, or gives it 10 s | Text, and a limit: an endless stream would bar every restart |
| X3 | `prepare-reboot` keeps caches, or may not | [Fixed](../bugs/fixed/missed-seal-boots.md) |
| X4 | Sleeps and updates keep memory, or boot a part | Text: the promise names the exceptions of N23, and one that a [fix](../bugs/fixed/warm-app-cold-database.md) brought. Stops that emptied a cache are [fixed](../bugs/fixed/redis-refuses-shutdown.md) |
| X5 | No call fails without a fault, or a hold ends in 503 | Fixed for drains and orderly stops. A burst that finds no room to wait is a limit. A refusal during a slow boot is a [known issue](../bugs/open/refusals-without-fault.md), and the promise names it |
| X6 | A damaged image never runs, or runs up to the bad block | Text: no program sees a damaged page. See N24 |
| X7 | A bad copy of a release is fetched again, or gives 503 | [Fixed](../bugs/fixed/damaged-release.md) |
| X8 | The 500 ms and the 10 s are promised, and missed | The promises stand, and are known issues: [500 ms](../bugs/open/wake-target-missed.md), [10 s](../bugs/open/slow-takeover.md). "Met" now says where |
| X9 | Memory comes back, or a forked child finds a range empty | [Fixed](../bugs/fixed/fork-beside-mremap.md) |
| X10 | Forks' copies do not count, or get them killed | Fixed for the children of one process; a [known issue](../bugs/open/forks-killed.md) for long chains of forks |
| X11 | Nothing passes `--disk`, or the WAL and mappings do | Text, and a limit: a full database needs its WAL to be emptied, and a store cannot be refused. Unbounded growth is [fixed](../bugs/fixed/database-overdraft.md) |
| X12 | The outcomes leave out `200 ok` and 431 | Text |
| X13 | Each due time gets a call, or at most one | Text, and a limit: after a crash nobody knows whether the app did the work. A repeat after a pause is [fixed](../bugs/fixed/schedule-repeats.md) |
| X14 | A move succeeds, or refuses another platform | Text: it refuses, so as not to lose the cache |
| X15 | A starved node keeps its stacks, or loses them | [Known issue](../bugs/open/starved-node-boots.md). Both pages now give the 1.5 s |
| X16 | `/tmp` survives a sleep up to 1 GB, or 128 MiB | Text: 128 MiB |
| X17 | A revoked token fails at once, or can return | [Fixed](../bugs/fixed/revoked-token-returns.md) |
| X18 | Own variables override all, or some are added to | Text |
| N1 | Two lost disks may lose writes | Limit: a write is acknowledged on two |
| N2 | A rollback can go unseen | Fixed for copied folders; a [known issue](../bugs/fixed/unseen-rollback.md) for snapshots |
| N3 | Damage to a last write and its echo passes for a torn write | [Fixed](../bugs/fixed/last-write-damaged.md) |
| N4 | Unsynced and unlogged writes are not durable | Limit: the app has asked not to wait |
| N5 | Lying disks and hostile nodes | Limit: no software can tell that a disk has lied, and three replicas cannot outvote a hostile one |
| N6 | Fewer nodes, no zones, no scrubbing | Scrubbing is [fixed](../bugs/fixed/nothing-scrubs.md). The rest is N1 |
| N7 | A recovered shard loses a name; a second cluster | Fixed: [names](../bugs/fixed/name-reaches-old-stack.md), [founding](../bugs/fixed/second-cluster.md). A limit is left: an empty node with no seeds cannot tell a first start from a partition |
| N8 | A restore replaces writes made while it builds | Limit: replacing the data is what was ordered |
| N9 | A row was missing in the largest run | [Known issue](../bugs/fixed/missing-row-in-fleet-run.md) |
| N10 | Two removed nodes, cut off together, are a quorum | Limit: no message reaches them, and only clocks could stop them |
| N11 | At most once, with a 502 | Limit: no proxy can know what an app did before it was lost. The needless 502 is [fixed](../bugs/fixed/sent-to-dead-home.md) |
| N12 | A dead node gives no answer | Limit |
| N13 | A starved node refuses late | [Known issue](../bugs/open/late-refusals.md) |
| N14 | A forwarded request has no time limit | A limit for a slow app, whose request can no longer be refused. A [known issue](../bugs/fixed/stuck-disk-hangs.md) where the platform's disk is at fault |
| N15 | The wait counts from the end of a small body | Limit: until then the client sets the pace, and a refusal would blame the app for it |
| N16 | Cuts, moves and restarts end open requests | Limit: a connection cannot move to another node |
| N17 | "Machines that keep up" was not defined | Text: it is now. The late and silent stacks are N9 and N13 |
| N18 | The cache is emptied with no crash | Fixed for [planned stops](../bugs/fixed/hand-over-misses-images.md). Also for [a stop of all nodes](../bugs/fixed/stop-all-loses-keys.md). A [known issue](../bugs/open/starved-node-boots.md) for starved nodes and slow disks. A limit for a pause or a cut, which cannot be told from a crash |
| N19, N20, N21 | 500 ms is missed, and the stated load has not run | [Known issue](../bugs/open/wake-target-missed.md) |
| N22 | A request that reads a large heap is slow | The same known issue, and in the end a limit: 2 GB take a disk over half a second |
| N23 | Some stacks get no wake from images | Limit: some kernel state cannot be read, and an image fits one platform. The promise allows a cold start then. More kinds of state could be saved than are. Java's children are [fixed](../bugs/fixed/java-child-boots.md) |
| N24 | A bad block fails a request; a slow boot gives 503 | Limit: checking a whole image first would cost the 500 ms, and the refusal is due within 5 s |
| N25 | The 10 s is missed for a large database | Fixed for the database's replay; a [known issue](../bugs/open/slow-takeover.md) after a missed import, and while kept files are fetched. An app's own boot is not the platform's to shorten |
| N26 | No cold start with a bad release, two nodes away, a lagging replica or a hung disk | In turn: [fixed](../bugs/fixed/damaged-release.md); a limit, since one node cannot know that it is the only writer; N25; N14 |

## What was not always kept

| Promise | Is broken when |
|---|---|
| [`wake-time`](../bugs/open/wake-target-missed.md) | Wakes come in a storm, or a drain must copy a large, busy stack (about 4.5 s with 400 MB of heap). Some late wakes have no known cause. |
| [`takeover`](../bugs/open/slow-takeover.md) | The second replica must first catch up on an import (14.5 s for 4 GB), or kept files must be fetched. On a slow disk or after a pause it takes 8 s. |
| [`refusal-time`](../bugs/open/late-refusals.md) | A node is starved of processor time. A request can then get a late 504, or a 502. |
| [`cache-kept`, `memory-kept`](../bugs/open/starved-node-boots.md) | A node is so starved that it sends nothing for 1.5 s, and so counts as paused. |
| [`planned`](../bugs/open/starved-hand-over-refuses.md) | The machine is short of processor time. That can also cost a cache. |
| [`outcomes`](../bugs/fixed/stuck-disk-hangs.md) | A request waits without limit, because two or three of its stack's disks are slow. Or the database or the cache hangs in a read of a system file. Or the app hangs on a file while it writes to `/data`, or in an answer that has begun on a stack that cannot move. |
