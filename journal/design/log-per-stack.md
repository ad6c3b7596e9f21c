# One dormant Raft group for each stack

Topic: Data and ownership. One dormant Raft group for each stack; a rested leader resumes its term. Stands: yes.

**Problem.** A node holds about 400 replicas, and 95% of them sleep. Stock Raft ticks and sends heartbeats for each. A wake must
also elect a leader and commit before any part runs, and the prototype counted 5 rounds that need a sync.

**Elections on demand.** Followers never tick, so the library's election timer, whose randomness cannot be seeded, never runs.
A candidate whose voters are slow resends its ballots instead of starting a new term: with 400 ms syncs and a 20 ms retry it
would otherwise never finish.

**The wake's record rides with the leader's first entry.** The library holds later entries until a follower has answered the
first, so electing and then proposing is three syncs in a row. `LeadWith` adds the record to that first message and needs two,
which a test with one-second syncs pins. `BenchmarkWake` runs both ways from a cold page cache: p50 1.9 ms against 4.2 ms, and
6.6 ms against 15.7 ms when the machine was busier (100 wakes each).

**A leader that has rested resumes its term.** We had ruled this out: it would have to note durably that it is using the old term again, or after a crash it could send two entries for one index.
That was wrong. If the right to resume lives only in the node's memory, a crash ends it for free. It costs 24 bytes a replica. The gate's rounds must go on counting, or a late answer from before the sleep would confirm a new one.

The pre-vote stays, though it is a round trip. Without it a home behind a one-way cut would get its claim stored by the others and hear nothing, and the standby would find the images spent.

| A claim, with CPU for three replicas; three runs of 150 on an idle 32-core machine | p50, ms | CPU, ms | Messages | Syncs |
|---|---|---|---|---|
| Elected | 2.19, 2.19, 2.07 | 4.0, 4.2, 4.1 | 18 | 6 |
| **Resumed** | 1.59, 1.58, 1.73 | 3.4, 3.4, 3.6 | 14 | 3 |

**Batching a burst's claims gained nothing.** Each stack has its own file, so only messages can be shared. Leaving the write to a goroutine lets all that comes meanwhile go with it. With 16 claims at once on 4 cores and
three nodes, which is the best case, a claim took 2.15, 1.88 and 2.25 ms of CPU against 2.29, 2.07 and 2.15. In a fleet the claims of one node go to a dozen others. It was removed.

**What a cycle still costs** (`BenchmarkCycle` in `stack/ledger`): the claim 3.4 ms, a first commit with its gate 3.1, the seal 1.5, and coming to rest 11 to 15. The last is 21 syncs and nine files that are replaced by name, with all stacks resting at once.
Skipping the volumes' checkpoint would move that work into the next wake. Reusing the replaced files was not tried.

**The gate has rounds of its own.** In the library's source, `ReadIndex` rides on heartbeats, and each answer makes the leader send
an append to any follower that lags. With a round for every response, a slow follower would be sent the same megabyte again and
again. The round is the same algorithm in about 100 lines. It does not wait for the leader's own records to be applied, because
none of those has been acknowledged yet. The two were not measured against each other.

**The commit index rides on the next proposal.** Raft follows each commit with an empty append to each follower, which is half of
all messages in a run of commits. Dropping those while proposals keep coming, in three alternating runs of 3,000 commits of 8 KiB
on tmpfs: CPU for the three replicas went from 745, 815 and 675 µs a commit to 547, 514 and 481, and p50 from 225, 257 and 210 µs
to 223, 205 and 194. The cost is that followers may apply the last record of a run up to 50 ms late.

**One way in.** A learner, a voter that missed the group's creation and a replica with a damaged log are all treated as a node that
may have forgotten its votes. It is silent until it has a copy from a leader that was confirmed, without it, after it asked.

**Wrong guesses, and what found them**

- The copy first used the gate's `Confirm`, which waits for the term's first commit. With one node dead and the other far behind,
  that commit needs the very follower that waits for the copy. A scripted test hung on it. A copy now needs only the round.
- Checking a heartbeat's commit index was meant to catch a rolled-back log. The follower never got that far: it and the leader
  refused each other's appends in a tight loop. Every message from a leader now says what the follower has acknowledged.
- One I/O error on reading a log counted as damage. Failing each disk call in turn showed that this could strand a sound
  replica. It now takes three in a row.
- A removed replica waited for its heirs to confirm the change, for ever if they had been replaced as well (3 of the first 100
  simulation seeds). Remembering only that a replica was given up still failed 1 seed of 200, so the marker also names
  the members that came after, and the straggler follows that trail.
- One event at a time was meant to make a seed replay exactly. It failed 2 replays of 75: two callers that one commit had woken
  raced for the next round. Each wait now draws its place in line before it blocks.
- A leader that was replacing itself refused records as "not the leader", and the stack's claim retried without a pause (1 of the
  first 40 seeds with the ledger). It now names a node to go to.

**Bytes in flight.** A leader first kept up to 16 MiB in flight for each follower, all of which the transport may have to queue.
With 4 MiB, commits of 1 MiB on loopback ran at 268 and 280 MB/s against 247 and 268 (alternating runs), so it is now 4 MiB.
This was not measured over a long round trip, where it caps a group at 4 MiB for each round trip and sync.

## Leading, unloading and members that were away

Nothing campaigns on a timeout. A replica runs for leader when it is asked to, and deposes whoever led. One that lacks a few
entries has the replica that is ahead lead for a moment and fill its log. One that needs a copy or a diff names that replica instead.
A leader that has rested resumes its term, if nobody has led since. It remembers that in memory only, so after a restart it is elected again.

A replica unloads after a few seconds without work, or longer while its leader is in use. First it checkpoints its state and cuts its log, as a busy one does
from time to time, and once 32 MiB of a volume has been deleted, which gives the disk that room back. A tail of older entries stays, for a member that lacks them.

A node lists the groups that may differ between their members: those that were just made, destroyed, changed or damaged, those
that unloaded with a straggler, and all of them once after it or another of their members starts. It compares each with the other members
until they agree. With an empty list it has no timer.

| A member missed | What happens |
|---|---|
| Entries | The most advanced replica leads and sends them, a diff or a copy |
| The group's creation | It fetches a copy |
| Its own replacement | It deletes its replica once a quorum of the new voters knows of the change, and one of them is whole |
| A rollback of another's disk | Logs list their last 256 leaders, and messages name the latest. A replica whose list differs is [set aside](../../docs/recovery.md#forked-histories), never patched or deleted. |
| The group's destruction | It deletes its replica. An empty `ID@destroyed.DAY` file stays on each member, until its first start after 30 days. |

A replica is replaced through a learner and joint consensus. Groups of one or two voters work, and grow the same way.

## What each operation waits for

| Operation | Round trips | Syncs in a row | Notes |
|---|---|---|---|
| Wake (`LeadWith`) on the replica that last led | 2 | 1 | Pre-vote, then the record in the old term |
| Any other wake | 3 | 2 | Pre-vote, vote, then the leader's first entry together with the record |
| Commit | 1 | 1 | Bulk writes take a second, for a mark that tells damage from a torn write. The leader syncs while its followers do. Records that arrive during a sync share the next. The slower follower is not waited for; the leader's own disk is. |
| `Confirm` (the gate) | 1 | 0 | Up to four rounds are in flight, and callers share them. It does not wait for this leader's own records to be applied. |

 A leader that has rested resumes its term, unless it has restarted or another has led since.

## Limits of a group

A quorum commits without its slowest member, and a takeover may have to wait until that member has caught up.
So the leader slows an import to a slow voter's pace, down to 16 MiB/s, and goes on without a stopped one after 3 s. A voter that returns [fetches only the blocks that have changed](../design/catching-up.md#the-rules-as-built).

`tidewell status` lists under `behind` the voters that lack much of the log or are not heard from. Such a voter is the last choice for the standby.
A home that is shutting down serves on, for up to 30 s, while one is catching up.

Damage is found when a block is read or copied, and is [mended from the other replicas](../design/volume.md#points-damage-and-unmounting). Each node also reads each of its replicas in full once a week, without waking the stack.
If the last whole replica cannot read one of its points, that point is dropped when a copy is needed, and the node's log names it.

A process named `tidewell-volume-helper` syncs files before a sleep, and removes a killed node's mounts.

- With the logs of two replicas of three damaged, or one damaged and one node gone, the group refuses all work until it is [recovered](../../docs/recovery.md#losing-a-quorum-for-good). So does a group
  whose only voter has a damaged log, and a group of two that loses a log at the moment its third voter is promoted.
- After a reboot a replica cannot tell its log from an older one, so it [waits for the other two](../../docs/cluster.md#after-a-reboot), unless its node stopped in good order or one of them has lost its vote.
- A stack leaves a disk that hangs on reads, [with exceptions](../../docs/guarantees.md#what-is-not-always-kept). Stop that node.
- A replica that moves away leaves a small `ID@removed` file for good: it keeps a late creation from bringing back an empty voter.
- A replaced replica that stays cut off for over a day, or while all who know of the change restart, keeps its files until its
  node restarts or it is asked to lead. It also keeps them if every member that it knows of is gone for good.
- A record holds at most 8 MiB, and a group has at most 9 voters.
