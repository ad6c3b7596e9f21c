# Ownership, and the life cycle built on it

Topic: Data and ownership. Owner, writes and images are records in one log, with no lease. Stands: yes.

## The problem

Three things have to agree for a wake to be right: who may write, what the volume holds, and which process
images match it. A PostgreSQL image is valid only with the data directory of the instant it was frozen (the
restore prototype had to roll the directory back before every run), and a Redis image that runs twice serves
an old value. Any node can be paused between any two steps, so none of this can rest on a lease.

## What was chosen

All three are records in the stack's one Raft log, judged by a pure function (`ledger.State.Apply`). The plan
had five records. Building it changed these points.

**An activation names a revision, not the epoch that it replaces.** A wake starts to rebuild processes from
the replica's last checkpoint while the election and the commit are still on their way. Naming the epoch is
not enough for that: a checkpoint taken in the middle of an epoch has the right epoch and the wrong images. The
revision is the index of the last record that was not a write, so an activation that commits proves that the
speculation was right, and one that fails leaves the replica current for the next try. There is no second
code path that compares images after the fact.

**An activation has a nonce.** If leadership is lost while it is in flight, its outcome is unknown. Trying
afresh would find the images spent by our own first try, and turn a hiccup into a cold start. With the nonce
the same record is simply repeated.

**The likely parts are spent with the activation**, not when their first connection arrives. That takes one
commit per part off the wake path. The price is paid only in a crash: a cache that was spent but never ran
comes back empty. A part that never ran keeps its image in the next seal, which is safe because no instruction
of it has executed.

**A seal ends the epoch.** The plan let a request that races a proposed seal thaw the frozen processes after a
`resume`. That needs an epoch that is both sealed and live, and a rule for a seal whose outcome is unknown. We
kill the processes and wake from the images that were just written. It costs that one request a normal wake,
and the state machine has two states and not four.

**Releases and scheduled calls are owner records too.** A release could have been a free-standing conditional
write, which would save `deploy --no-start` two commits. But then it can land between a freeze and its seal,
and the seal would name an image of the wrong version. In the owner's sequence it cannot.

**Two volumes, not one.** "No write to a sealed part's files" is one comparison when each part has its own
volume, and a request for a static page mounts no database.

**Links are sealed per stack.** A database can stay asleep through many seals of its app while the node holds
its sockets, so the connections between parts cannot live in either part's image. They ride in the seal.

## Leadership is not ownership

Repair, or a returning former owner, can take Raft leadership without taking the stack. The owner then leads
again and proposes everything unanswered once more. Sequence numbers make that exact: a repeat is a duplicate,
and a record behind a lost one is a gap. An owner gives up after ten silent rounds, counted and not timed, so a
node that was merely paused does not kill its stacks as it resumes.

## Who takes over

A replica that is asked for a wake relays it to the owner, and pings the owner while it waits, because a slow
wake and a dead node look the same otherwise. How long it bears silence depends on what a needless takeover
would cost: 100 ms if a replica holds the images, 1 s if the stack would boot, 1.5 s if the stack is awake. A closed
port ends the wait at once. A replica without the images offers the stack to the other survivor first, which
takes it if it has them or has the lower ID, so the two do not depose each other in turn. That was not
enough for one cut link between two replicas, which took the stack from each other for as long as the cut lasted;
[fault-tests.md](fault-tests.md) has that and the other corrections.

## A node that was cut off knows nothing about the others

`tidelab chaos run --seed 1 --duration 4m` booted a sleeping stack twice, it seemed. The record shows one boot. 150 ms after a partition of n3 healed, the stack woke from its
images on n0 and answered twice. Then n3 took it from n0 and booted it. The second report, during a pause of n3, was the emptied cache, which no call had read in between.
So the first guess, that the pause had a cause of its own, was wrong.

While it was cut off, n3 had noted every other node as silent. The rule "before a boot the third replica tries the owner" was passed over if the third was silent too, on the
argument that the claim would then fail for want of a quorum. But the quorum can return while the claim waits, or before the noted silence ends: a ping
hung for up to 2 s on a connection that waited for TCP's next try, while Raft already flowed over one that the other end had dialled.

| Option | Verdict |
|---|---|
| Forget silences when a quorum returns | It leaves the claim that is already waiting, and a node cannot tell when its quorum "returned" for dormant groups |
| End a silence at any byte from the node | A node that can send and not receive would never count as silent |
| **No boot without a second replica's word** | Shipped. It costs nothing, since the claim needs that replica's vote anyway. Without an answer the asker waits for a quorum, and starts over. |
| **A ping moves to the connection that replaces its own** | Shipped too, or the second replica's word could be as stale as the first's |

The simulation had missed it because a dial across a cut failed at once there, so no silence was ever noted. It now hangs and tries each second. Tests end a cut at 17 moments of
an ask, for each replica, with the stack asleep and awake. They found a second way: a standby whose own claim ran out just as the cut ended passed the wake to the replica without images, unasked.

## Scheduled calls

A due time is claimed by a record after the app is up and before the call is sent. The other order could call
twice; this one can lose a call if the node dies in the millisecond between. The log keeps the last 16 due
times and not a high-water mark, because one node with its clock a year ahead would then silence the schedule
for a year.

## The records

| Record | Meaning | Replicas refuse it if |
|---|---|---|
| activate | The claim: this node owns the stack from here | The stack has changed since the node last heard |
| write | A change to `/data`, or to PostgreSQL's or Redis's files | The part's image is not spent yet |
| resume | This part is about to run, so its image is spent | |
| seal | These images match the volumes; the epoch is over | |
| release | A new version, environment or limit | Its number is not the next |
| point | Keep the volumes and the release as they are here, or forget earlier [points](../../docs/history.md). A seal can do both too | |
| release that forks | It names a point of another stack, whose volumes each replica has borrowed | The stack has a release or a file |
| seal that rewinds | It names no image, takes the volumes back to a point, and brings a release | The point is gone |
| cache | Redis's append-only file is current from here, or is stale | |
| watch | The release was committed before this time, so a later call that was missed may be made up | |
| domains | The domains that the stack can vouch for, so that a hint may route them | |
| fire | The schedules due at this time are being called | |

## Silence, and withdrawn claims

Any message ends a home's silence, and only the first requests wait for it. The third replica relays to the home if it can.

A claim can commit after its node has stopped waiting for it, and so spend images that have not run. That node then **withdraws** it: it tells the other replicas
that it will never act on it. Whoever claims next may run those images, and the log accepts only one such record. A withdrawal lives in memory; losing it costs a boot.

## How long a silent home is waited for

The more a needless takeover would cost, the longer a replica waits for a silent home: 100 ms if a standby has the images, and a second or more if the stack would have to boot.
One that has lately stalled and answered gets up to 3 s. A home that alone has the images gets 3 s, and until 5 s after the replica's own start.
A takeover that would boot needs the third replica to have tried the home too.
A home that is merely slow [gives way by itself](../../docs/images.md#pacing).

A node that gives up on a claim [withdraws it](../design/ownership.md#silence-and-withdrawn-claims), so that the next owner may still run the images.
