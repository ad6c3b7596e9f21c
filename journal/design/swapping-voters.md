# A move swaps two voters in one joint change

Topic: Data and ownership. The successor stays a learner through the hand-over, so the two replicas that stay are a quorum all the while.

## The problem

A move made its successor a fourth voter, handed the app over, and dropped the mover. The quorum of four is three, and the two usually share a zone. [That zone's crash](../bugs/fixed/zone-crash-meets-move.md) took the quorum for as long as images were copied, which can be minutes.

## The options

| Option | Verdict |
|---|---|
| Stay in an explicit joint configuration during the hand-over | Both could lead, and the other two are a quorum. But a leader on its way out appends nothing, and the stored members cannot say that a change is not to end by itself |
| Hand the app to its standby, and swap afterwards | Loses the cache where only the successor takes the images: under `--no-standby`, or beside unlike or short nodes |
| Let requests go at once, and have the successor hold them until it votes | It cannot know how long to wait. The mover's logs alone may take 20 s, and a mover that has died never swaps |
| **Swap as the hand-over's last step** | Chosen |

We had expected that to add three commits and an election to every hold. It adds none where a voter that stays has the images, since requests never waited for the successor there: drafts go to the standby, which has most of the pages.
Elsewhere they wait in the phase that they were in for the copy. If the swap fails the order does too, and the mover wakes its own images. With four voters a successor that died at that moment cost the cache.

## What the first draft missed

- **The replicas hear of the swap at different times,** each after a sync of its own. One that knows would offer the wake to a successor that does not, be refused, and boot. So a learner with the images waits up to a second for its vote, and searches ask learners that are up last. The simulation shows a boot without either.
- **That wait was first only for a wake that another replica offered.** One seed in 1,000 of the simulation had the successor look for a home itself, claim as a learner, and lose the cache. The wait now precedes any claim, and a learner that searches leaves the holders to be asked again.
- **A swap that fails may be in the log all the same.** A mover that took the stack back would lose it when that commits. So it does that only once a change that changes nothing has ended with the same voters. We found that while looking for the cause of the above.
- **Any change of members lets the stack run on the mover again.** So the swap is conditional on the members' index, and training drops other learners first.
- **A learner is not kept by a pending change** once it has caught up. A second drain, or the voter that drops abandoned copies, first asks whether another is leaving.

## Beside an earlier release

That offers no wake to a learner, and its leader would promote one. So while a voter or the successor is below level 8, a move has four voters as before. `repair/stop.go` stays for that, since an upgrade is when zones stop. It can go with the support for level 7.

## Cost

One more write to the directory for each move. Where only the successor takes the images, it gets no drafts, so requests wait for the whole copy, its kept files, the app's logs and the swap.
