# Standby images: what they cost, and what they buy

Topic: Data and ownership. Images are copied to one more replica by default. Stands: yes; sleep has made that cheaper.

**Problem.** A stack's log and volumes are on three nodes, but its images are written only where it ran. If that node dies, a sleeping
stack must boot, and loses its cache. A second copy of the images avoids that. It is paid for at every sleep of every stack, and used
only on the rare day that a node dies or is swamped.

Both ways are in the product: `tidewell node --no-standby` sends no copies. They were measured at `9661f39`, with three nodes and the
client on one guest of 8 vCPUs (AMD EPYC, Linux 7.3) whose disk writes 1.4 to 1.7 GB/s. Add `--node-flag=--no-standby` for the second column.

## The cost

A copy has since become [much cheaper](sleep.md).

    tidelab bench sleep --keep --stacks 1 --wakes 200 --idle 11s

One full-size stack (1 GB of heap, 200 MB of database, 100 MB of cache), put to sleep after one request, ten times. Medians and ranges.

| | With a standby | Without |
|---|---|---|
| On disk, all nodes | 3,477 MB | 2,105 MB |
| Of that, images | 2,759 MB | 1,389 MB |
| Time until the seal | 102 ms (72 to 278) | 100 ms (91 to 263) |
| Written for a sleep, all nodes | 21 MB (19 to 25) | 11 MB (10 to 14) |
| Sent for a sleep | 4.0 MB (3.5 to 4.9) | 0.01 MB |
| CPU for a sleep, all nodes | 382 ms (283 to 523) | 223 ms (196 to 386) |

The first copy after a deploy is the whole image, 1.4 GB here. Later ones send less than they write, because the receiver builds its own
file of the working set from blocks that it already has.

## The gain

    tidelab bench failover --heap-mb 512 --db-mb 100 --cache-mb 50 --lighter 8 --stacks 4 --hot-wakes 20 --wakes 69 --idle 3s --follow 5s

23 stacks with heaps of 32 MB to 1 GB. Three alternating runs of each, of three storms each; in every storm the fullest node is killed.
Waits are in ms.

| The dead node's sleeping stacks | With a standby | Without |
|---|---|---|
| Woke from their images, and kept their cache | 91 of 91 | 0 of 122 |
| Answered within 500 ms | 72 | 0 |
| Median of each run | 208, 288, 195 | 846, 1,359, 1,279 |
| Slowest of each run | 876, 1,237, 960 | 3,080, 3,844, 3,416 |
| Median for the 1 GB heap | 161 | 3,382 |

| Its other stacks, and the rest | With a standby | Without |
|---|---|---|
| Being saved when it died, median | 934 | 818 |
| Awake when it died, median | 1,255 | 1,914 |
| Other nodes' stacks, median | 135 | 136 |

Stacks that were awake or being saved boot either way, since their images are spent. The awake ones may gain from having fewer boots
beside them. Five of 36 got a 502 with standbys and four of 39 without, all within 270 ms of the kill.

## Why it is the default

A standby costs 65% more disk and 70% more CPU for a sleep, and the sleep takes no longer. It turns a wait that grows with the app's
boot into one that does not. The reference app boots in a second or three; one that takes ten would miss the deadline for a takeover.
A second copy is also what mends a damaged block, lets a swamped home hand a wake over, and keeps the cache through a drain or a restart
of the home. None of those is counted above.

The disk is the real price. The first try at this measurement, with stacks twice the size, filled the machine's 24 GB in its first run
with standbys. `--no-standby` is for an operator whose apps boot quickly and who is short of disk.

## A copy that is cut short

In one of six failover storms a Python app answered 500, from a stack that was being saved when its home died. Its logs were gone by the time we looked. But the three
images were copied in a random order, so the standby could have the app's and lack the database's. The app then wakes with pooled connections that are reset at once, and a
plain pool hands one out. The app's image now goes last.
