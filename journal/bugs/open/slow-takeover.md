# A takeover can take longer than the promised 10 s if the other replica has missed a large import, or if kept files must be fetched.

Status: partly fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 43.

**How it showed.** 16.7 s while PostgreSQL replayed its log, 23.7 s when a follower had missed an import, up to 20 s while kept files were fetched, and 15.8 s
and 19 s for no known reason.

## The replay: fixed

**Cause.** A recovery costs by the pages that it touches, and `max_wal_size` counts bytes of log. A vacuum logs 60 bytes for each page, so no setting of PostgreSQL bounds it.

**Fix,** taken from [the unreleased work](../../runs/unreleased-work.md). The volume counts the distinct blocks that the database has written. The node asks for a checkpoint at 128 MiB, or at 8 MiB once the writing has all but stopped.
A recovery then covers about that much, and the shared buffers. After a vacuum of 2 GB, on a busy machine, one run each: 14.4 s without the fix, and 1.6 s with it.
That work also skipped unchanged blocks and read ahead. Neither was needed for the deadline, and neither was taken.

**Cost.** More checkpoints in bulk writes, each of which takes one connection. The count does not outlast a sleep, so small changes over many short wakes wait for PostgreSQL's own timer.

**Tests.** `TestWhenACheckpointIsDue` in `internal/store/volume`, and `TestADatabaseSleepsAmidItsCheckpoints` in `internal/host`.

## A replica that waits for a copy

A search asks the former home and the replica with the lower ID first. If that one needed a diff, each request began a claim there, which failed at the leader's next tick: 21 claims for 40 requests in 2 s.
The replica now remembers the leader's word for a second, and declines at once: no claim in the same test. A verb goes to the replica that is ahead too, where it was refused.
The word lapses because that leader may die, and only a campaign finds the next.

**Test.** `TestAFollowerThatWaitsForACopyDoesNotClaimForEachRequest` in `test/faults`. The nodes' random IDs decide who is asked first, so without the fix it failed one run of two. A first test, in the simulation, showed nothing: its slow disk also silenced the follower.

## A diff that the quorum waits for

A diff was background work, which gets a tenth of a disk while other stacks wake, as they do after a power loss. To exempt every diff would let a node that returns slow the wakes beside it.
So it is exempt only while the leader has committed nothing for 400 ms with entries waiting. The follower reads that from the leader's probes, so nothing new is sent, and an earlier release just paces its own end.

With a planted wait of a second for each piece, a takeover behind 8 MB took 64 s of simulated time before, and 1.1 s after. Beside a live leader the same diff still takes 64 s. The gain on real disks is not measured.

**Test.** `TestADiffIsPacedUnlessAQuorumWaitsForIt` in `internal/store/group`.

## Still open

With the home dead, nothing can commit until the second replica has what it missed, since a write must be on two disks. After an import of 4 GB that took 14.5 s.
Exempting the diff from pacing gave 11.5 s, in one run each. That is no bound either.
Only a replica that stores new entries before it has the older data would give a bound. That changes what a vote vouches for, and was not tried.

A wake waits up to 20 s for kept files. To boot sooner would meet the deadline, and lose the cache. The two unexplained runs were not repeated.

**Test.** `load/takeover_waits_for_follower.py` in `test/known`, expected to fail.
