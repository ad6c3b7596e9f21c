# Memory for wakes: a promise each, and turns if that was too little

Topic: Memory. A wake is admitted by what it is expected to take, and faults wait where the guess was wrong.

**Problem.** Twelve sleeping apps of 256 MB, whose page reads their whole heap, were asked at once on nodes of 1 GB. Each wake saw a nearly empty node, since pages return lazily.
The kernel then killed the node itself, and 7 to 12 apps lost their memory.

## What to expect of a wake

| Option | Why not |
|---|---|
| Its memory limit, or its whole image | A storm's stacks have heaps of a gigabyte and touch a few percent. It would be refused though it fits |
| What was resident at the last sleep | One full collection in a long session makes that the whole heap again |
| **What the last wake faulted in before its answer** | Chosen. It rides in the seal, which a wake has read anyway. After a boot nothing is known, and half of what was resident is taken |

These were weighed, not built. Any guess fails when a crawler asks for another page than the last visitor did. So faults are paced too. Once a node is nearly out, a stack that has taken over 32 MB in one spurt waits for the
one that has taken most. That one finishes, idles for 0.2 s, and is put to sleep. After 12 s all go on, and the kernel takes the largest tenant: cells have `oom_score_adj` 1000.

A [whole load](whole-restores.md) takes all of an image, but the wake can do without it. So it is not part of the promise or of the seal's figure. It is booked beside them, only while a quarter of the
node stays free after all promises, and later promises count what it has yet to take.

## Wrong guesses

- Stacks within their promise were exempt from taking turns. In the model, seven promises of 128 MB filled the node, and none of them could reach 256.
- A lone wake was refused under 2% before its claim. The simulation, which gives nodes no free memory to make them offer wakes, then never recovered. It goes on to the old check, as before.

## Results

The twelve apps on a busy machine, once each. No process was killed, and no app lost its memory.

| Nodes | Answered | Refused | Slowest |
|---|---|---|---|
| 1 GB, with that exemption | 11 | 1 | 10.7 s |
| 1 GB | 12 | 0 | 3.6 s |
| 2 GB, no standby | 10 | 2, at 3.5 s | 3.8 s |
| 1 GB, a page that leaves the heap alone | 12 | 0 | 0.1 s |

**Not covered.** Memory that an app newly allocates, as in a boot, passes no fault of the node's. A boot is promised 48 MB a part. Below format level 5 a seal carries no figure, and only the turns protect the node.
An image from before this change restores its old `oom_score_adj` of 0 if the node lacks `CAP_SYS_RESOURCE`.
