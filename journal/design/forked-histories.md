# Replicas notice a forked history

Topic: Data and ownership. Each log keeps a list of its reigns, so that two histories are told apart when they meet, and the one that loses is kept.

## The problem

Node A is put back to a snapshot while B, which knows better, is away, and C has missed the forgotten time. A and C are a quorum, and commit other entries than B has.
[Nothing can tell](../bugs/fixed/unseen-rollback.md) until B returns. But nothing told afterwards either: Raft takes equal terms and indexes for equal entries, and a diff assumes a common past.
One run each on three real nodes, by models:

| Before B returns | `193cba1` | Now |
|---|---|---|
| The app is not woken | It heals | The same, with no warning |
| 30 new writes | Healthy, but B can never lead | B's copy is kept, `status` warns, and all 30 rows and files read right on B |
| The same, and a forgotten election | The app later switches to B's history, and loses 33 more writes | As above |
| The same, and B needs a diff | B's writes are overwritten, and 5 of 30 files read wrong | As above |
| 3 new writes, so that A's counter gives it away | 503 for good | 503 with the reason, and `recover` lists both copies |

## Telling

A reign is a term, its first index and a mark, which the leader draws. Terms will not do, as both histories can use the same. A log keeps its last 256.
Three things prove a fork: different reigns at an index that both have committed; two marks for one term; and a leader that lacks an entry which was committed by its term.
What is unknown never counts: entries from an earlier release have no mark, and are compared by term.

| Option | Verdict |
|---|---|
| The whole list in every message | Up to 5 KB a write. Now a message has the reigns from its sender's commit index on, usually one, about 16 bytes. The side that has committed more can always tell, and then sends all |
| The list in each frame's state | It changes a CBOR array that old logs and old nodes share. Now the reigns follow the frame's body, only in frames where one begins, and in a copy only if the receiver asks. So it needs no format level, round trip or sync |
| A running hash of the entries | It would also catch a leader whose *memory* was restored, and which goes on in its reign. But the hash at B's index is gone once the log is cut. Not built: that case is a stated limit |

## Settling

A replica ignores a rival's messages, and has the members compared. It yields if the rivals are a quorum, and then takes a whole copy, or goes if it was replaced.
Its folder is first renamed to `ID@fork-TIME`. The comparison is made again on the halted log, so no flag decides what is deleted.

Wrong guesses, in the order found:

- **"A copy from a confirmed leader is enough."** If each history has replaced its absent member, both have a quorum. In 3 of 1,500 seeds A changed sides for ever, leaving a fork each time, or the losers stayed behind, dormant.
  Now the branch that began later goes on, by the time in its mark. Any fixed order would be safe; this one keeps what clients saw last. A replica that yields tells its old members.
- **"Every fork has lost something."** A directory shard elects a leader for a mere read. A replica whose rival has all its records keeps nothing and warns nobody, even if it has other changes of members. In a tie it drops its empty entries, and needs no operator.
- **"Both may do that."** On real nodes each dropped the entries that the other had just taken, and one then counted as having lost its log. Now only one gives way.
- **"Only a copy, a diff and a removal destroy a replica."** Seed 3568 of 4,000: on a full disk the forked replica deleted its volumes to make room for the copy.

With one replica on each side, leading fails at once, and `recover --from` chooses. The other is set aside first, and refuses while an order has chosen it.
Without that, two opposite orders set both sides aside in 3 of 6 tries, and both succeeded in 2.
A salvaged log keeps its reigns, so a replica that turns up later with more is kept too.

**Tails.** A replica stored the commit index only with its next write, up to 30 s later, and a tester lost a row that way with no warning. It now notes the index after 200 ms, in a frame that it does not sync:
a synced one would add two syncs on each replica to every wake. If only one group commit was forgotten, and that note was lost, B cannot prove that it was committed: a leader that lost power before its own sync leaves the same disks.
A warning would be false after ordinary crashes, and keeping whole replicas would make each of them cost a copy. So the overwritten records go to a small file, off the commit's path, and only `forks list --tails` shows them.
They cannot be opened as an app.

## Telling the owner

| Option | Verdict |
|---|---|
| A record in the stack's log | The first plan. But a tie has no quorum to commit it, a replaced replica cannot propose, shards would need a record of their own, and it would end with the app while the copy stays |
| One gossip row for each node that has forks | Chosen. It is made from the folder's names, so it cannot be lost while the copy exists. A cluster without forks has no row |

The node with a shard's fork revokes that shard's tokens before it announces the fork, so the row also says that this was done.
`forks open` salvages the folder under a new name. That was less code than an export, and gives `psql`, `run` and `backup`. The price is that the copy's workers and schedules run, so the verb asks.

## What else removes a replica

| Place | Was | Now |
|---|---|---|
| A replaced replica | Went once a quorum of heirs knew, even if all were damaged | Waits for a whole heir, and is compared with it |
| Three failed reads of a log (`EIO`) | Lost until a restart. On all replicas, that stopped the group | Read again while no whole replica answers, before a copy replaces it, and before `recover` gives it up |
| `recover` checks a machine that was marked damaged | `EMFILE` counted as damage | It fails, and gives nothing up |
| `groups.discarded` | Deleted by the next one | Numbered, and kept |
| A folder without an identity | A failed listing passed for empty, so old votes got a new ID | The start fails |
| Draining a node that is down | A replica that could not be read counted as not shared | The drain fails |
| Destroy | Spread to every replica, also from one whose order the others had forgotten | The order and its marker name the history that ended, and a replica of another is set aside. Letting that one go on would need a way to undo a destruction |
| `destroy --lost`, making a shard again | An operator's order | The same. They leave forks alone |
| Making room for a copy | Only while a quorum of the others is whole | The same, and never if forked |

## Tests

`TestForks` in the simulation audits every acknowledged item, and fails without the comparison. Every other scenario fails if a node reports a fork.
`fork_test.go` in `store/group` has each case, with a failure and a power cut at each disk call. `forks_test.go` in `test/ops` has the verbs, and copies to and from `193cba1`.
