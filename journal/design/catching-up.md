# Catching up by what has changed

Topic: Data and ownership. A replica that is behind fetches what has changed. Stands: yes.

**Problem.** A leader keeps 32 MiB of its log for a follower. One that stalled for 2 s during an import was past that, and fetched the whole volume. If the home died meanwhile,
nothing could commit until the copy had ended: 12.5 s with 3 GB. After an orderly restart the cache was lost as well.

## How to tell what has changed

| Option | Verdict |
|---|---|
| Keep more of the log, on disk | Not built. It moves the cliff, costs every replica the space, and replays WAL that has long been deleted. |
| Compare the blocks' checksums | Not built. It needs no new format. But both sides read all their pointers, 40 MB in 10,000 pages for 10 GB, and equal XXH3 sums would count as equal content, which an app's users can forge. |
| Note the last index for each megabyte | Not built. 5,000 scattered page writes would send 5 GB. |
| Keep an old snapshot for each follower | Not built. It pins every replaced block for as long as a node is away. |
| **Date each pointer, as ZFS does** | Shipped. The slot's word had 32 bits to spare. A page is as young as all below it, so the walk reads only what has changed. |

The date is the low half of the log's index, compared around the wrap. Old pointers have none, so a volume notes the index from which its dates hold. A salvaged log has another history, and its leap of 2³² rules a diff out.

Holes have no date. They are sent wherever their page has changed, and the receiver must count them as a change even where it has a hole already. Otherwise a block that was written and punched while it was away
would stay on a third replica that catches up from it. The twin test has four stores take turns as donor for that reason.

**One step decides.** A copy is built in a second folder, which needs the space twice. A diff goes into the live volumes, which were always allowed to be ahead of their state. The new state waits in a file of its own, and takes effect when
the machine is next opened beside a log that names it. So the normal path and the one after a crash are the same, and a test cuts the power at each disk call.

At first a lock kept the applier out while the diff arrived. About one simulation seed in 100 then hung, since a goroutine that waits for a lock stops the simulated clock. The core now withholds that work instead.

## A diff was not enough

We took the stall for the cause. On three 4-core virtual machines a 10 GB import ran at 125 MB/s, and one follower could store only about 55. With no fault at all it was 4 GB behind when the import ended, fetching one diff after another.

So the leader now paces its proposers while a voter is far behind and making progress. It delays the applying of committed records, since a proposal never blocks, and the volume's overlay passes that back to the program.
The same import took 203 s in place of 82, and no follower was left behind. That is the price: a bulk write runs at the speed of the slowest working replica. The floor of 16 MiB/s keeps a crawling disk from taking the stack with it.

| With 10 to 13 GB, one run each | Until an answer from the database |
|---|---|
| A follower stops for 2 s in an import, and the home is killed as it resumes | 2.4 s |
| The same, and the home falls silent | 4.3 s |
| The follower stops for 6 s, and the home is killed | 3.3 s |
| SIGTERM, with stops of 2, 6 and 10 s | Memory and cache were kept each time |
| The slow follower stops for all of a 1 GB import, and the home is killed as it resumes | **23.7 s** |

## The last row

There two nodes are out at once, in effect, and the wait is that disk writing a gigabyte. We looked for a way to commit before the diff has ended: the follower takes the leader's log at once, and acknowledges new entries while its volumes are still old.

It was not built. If the third replica is in that same state, the follower drops entries that then exist whole on one disk only, and a new leader cannot know the third one's state. Bounding such a replica's acknowledgements to the 4 MiB that
every leader keeps does rule that out, with no stored state. But PostgreSQL's recovery after an import writes far more than that before it answers, so the takeover would wait for the diff all the same.

## The lost cache

The home sent its images to the lagging replica, whose state did not name them yet. That replica now comes last. The second cause showed only under load, when a catch-up outlasted a claim's 3 s:
the replica with the images gave up and passed the request to the next, which had just caught up, and booted the stack. A claim that fails while a voter is catching up is now refused, and a home that is closing waits first.

## The rules as built

| A voter | What happens |
|---|---|
| Is slower than an import | The leader slows bulk writes to that voter's pace, down to 16 MiB/s. Ordinary commits do not wait. |
| Stops | After 3 s the stack goes on at full speed without it. |
| Returns, and lacks more than the log has kept | It fetches a **diff**: the blocks that have changed, each once. Every block of a volume carries the index that wrote it, so neither side reads the rest. It votes meanwhile. |
| Is new or damaged, or is a directory shard | It fetches a whole copy. So does one that fell behind before its donor was upgraded to volume format 2. |

Diffs and copies travel on streams of their own, a few at a time. A diff that is cut short changes nothing.

Dormant groups send no heartbeats. Instead, each node lists the groups that may differ between their members, as after a restart, and [compares them](log-per-stack.md#leading-unloading-and-members-that-were-away) until they agree.
A replica with another history is [set aside](../../docs/recovery.md#forked-histories), never patched or deleted. A voter is replaced through a learner and joint consensus.
