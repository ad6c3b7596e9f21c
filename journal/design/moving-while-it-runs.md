# Moving a stack while it runs

Topic: Saving and waking processes. A stack that must leave stores and sends its pages while it serves, and the save checks each by its hash. Stands: yes.

## The problem

A stop or a drain held a stack's requests while all that it had changed was written, read again and sent. With a heap of 1 GB that took 4.6 to 8.0 s after a boot, and 1.3 to 4.0 s with 256 MB changed.
Once images outlive a kernel, every kernel patch costs each busy stack that pause. `move` did not pause, but the next request called it off.

## Knowing what has changed since

| Option | Verdict |
|---|---|
| Soft-dirty bits | Not in every kernel's build, and not in the one that we test on |
| Protect the pages again, through a userfaultfd | The pause would not grow with the heap. Not built: see below |
| Fork, and compare page frames | Doubles the tenant's memory at worst, and V8's heap is left out of forks |
| **Read each page again under the freeze, and compare keyed hashes** | Chosen. It costs 0.17 s for each changed GB on three busy cores, and uses all that the node has |

Reading the code turned up four ways in which write protection would silently miss a page:

- A booted process has no userfaultfd, and its sandbox forbids one. It would need an injected call past the filter.
- In a woken one, protection already means "as in the image". A page that is protected again, and then swapped out or migrated, looks like a marker, and would be saved as its old block.
- Protection follows `mremap` and forks, so a clean page can appear at an address where the draft has another.
- A read from `/data` can pin a page before it is protected, and fill it afterwards. Each round would need a freeze.

Each has a cure, but the comparison needs none: the draft may be torn or wrong in any way, because the save decides by content, under the freeze, as it already did for pages that a wake gave out.
Protection would gain about 0.15 s of the 0.4 s after a boot, and 0.03 s of the 0.3 s with 256 MB changed. It is the next step if heaps of several GB matter, and then as a filter in front of the comparison.

Pages are matched by process and address. Matching by hash alone would follow moves, but a GB has 2^36 pairs of pages, which is too many for 64 bits. A fork that is newer than the draft is compared with its parent's pages, so that they still share blocks.

## A draft is an image without a process

So it is copied, checked and pruned by the code that does that for images, and a node of the last release takes one. A save names the draft's layers as it names those of the image that it woke from.
An empty file marks a draft from before its first block. The node's sweep removes what is marked and 5 minutes old, unless the folder is in use.

Rounds end when one finds under 8 MB, or over three quarters of what the last found, or after eight. So a program that outruns them pays for one wasted round, and then moves as before.
The draft comes after the visits' grace, since one from before would be 10 s old beside any WebSocket.

A draft slows its own disk while the stack commits. The watch that gives a stack up on a slow disk would then lose the very memory that is being saved, so it waits.

## What each change gained

The stop of a node under a booted 1 GB heap, with 10 requests a second. Three nodes share three cores and a disk on a busy machine. Each row is one run.

| Each row adds | Longest wait, s | Where the time had gone |
|---|---|---|
| Nothing | 7.97 | |
| Drafts | 0.59, 0.68 | Surveys and comparison 0.33, the processes' exit 0.15, the copy 0.10, the wake 0.11 |
| The survey before the draft, and the copy beside the exit | 0.38 | Freeze and inspection 0.07, comparison 0.17, the copy 0.08, the wake 0.07 |

- **The exit.** Freeing 1 GB takes 0.15 s, and both the copy and the held requests waited for it. Now the copy runs beside it, and the requests go on as soon as the standby has the images.
- **The survey** of a booted part took up to 0.28 s beside the comparison. It was also worthless there, since reading the pages for a draft marks them all as used. It now comes first, in a pause of its own of under 0.2 s.
- **A second copy.** A stopping node offered its images once more, in case the first copy had failed. The standby was by then waking them and declined, so the whole spent GB went to the third replica. That made the stop 3.5 s longer, and is now left out.
- **A wrong guess.** The standby takes 12 to 40 ms to keep the system's files. Having it keep PostgreSQL's modules during the draft did not clearly shorten that, and was taken out again.
- **A wake that waited for itself.** Once the background stood still for wakes, the first stop took 0.7 to 1.1 s. The standby's first wake of a database writes its copy of the modules, and that write made way for the wake. Copies that something waits for are no longer paced.

With nine busy loops on the same three cores, the first round took 20 s and the longest wait was 3.1 s, with each step slower alike. One run beside a full test suite had a wait of 13 s, which was not traced.

## A move

`move` now holds requests as a drain does, but ends none: if one outlasts the hold by half a second, the move fails and the stack serves on. Its requests keep the usual 5 s deadline.
Where the other node can take no draft, it is a plain sleep as before.

## How it is tested

A seeded program flips bits, undoes them, has the kernel write, discards, moves and maps memory, and forks, also while it is drafted. One freeze is then saved with and without the draft, and every page must agree, at home and on the standby.
It goes on from the standby's copy, paged or whole. 40 seeds pass. Without the comparison the test fails at once.

## What requests wait for

Before a stop, a drain or a move, the node stores the changed pages as a **draft** and sends that to the standby, while the stack serves. It repeats this with what has changed meanwhile, for as long as that shrinks.
Then it holds the requests and saves the rest. The save compares each page with the draft's by a keyed hash, so a stale draft costs only time.

| A heap of 1 GB, of which | Longest wait in a node's stop |
|---|---|
| All has changed since its last image | 0.36 to 0.46 s |
| 256 MB have | 0.16 to 0.39 s, and once 0.93 s |

Those are seven runs with 10 requests a second, and three nodes on three cores and one disk of a busy machine. Another, beside a full test suite on the same cores, gave 13 s and 2.7 s. What a program rewrites all the time is saved while requests wait.
A disk without room for three times the stack's memory gets no draft. A draft has no process state and no seal names it, so it cannot run. What a crash or a move leaves of one is removed within 15 minutes.
