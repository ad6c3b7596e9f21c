# A wake with only six requests waiting was refused as an overload

Status: fixed. Rank C9.

**How it showed.** In `slow-disk`, in a starved `small` and once in a stall of a good disk, some of a wake's six requests got "Too many requests are waiting" after 1 s, while the others were answered in 2 to 3.
On six virtual machines with good disks and stolen processors, 19 requests that followed wakes were refused likewise.

**Cause.** The overload limit was the first suspect, for its words. It takes more than six requests to set one. All refusals in the logs were [the disk's door](../../design/pacing.md#holding-not-refusing), which has the same words for the client.

1. The door let two requests of a stack in, and held the others while that stack's backlog was over 250 ms. A wake makes such a backlog by itself.
2. The hold was 1 s on any disk that seemed to move under 400 MB/s. One chain of faults, at over 170 µs a read, seems so however idle the disk is.
3. A wake that met a full disk was refused after 1 s too, with 4 s of its time left.

**Fix.** A wake that is let in takes up to eight requests with it that come together. A request that waits only for its own app is held for 3 s, unless the disk is too slow to page from. A wake is held for 2 s at least.

In a short `slow-disk` on a busy machine, with one seed, refused wakes fell from 5 of 57 to none with the first and third change, and refused next requests from 36 of 225 to 18. The slowest wake then took 3.1 s.

**Tried.** Holding wakes for 2.75 s. In the model of a swamped disk a heavy one then took 4.1 s, where 4 are allowed.
Letting any eight requests in before the first answer. A trickle of them then hid a crawling disk from the rule that moves its stack.

**Left.** A disk that is slow and full still refuses next requests after 1 s, which is what frees it for those inside.

**Tests.** `TestAWakeThatWasLetInIsAnsweredWhole`, `TestOneAppsCollectionIsWaitedOutHoweverLateItsReads` and `TestASlowDiskRefusesNoWakeThatItCanAnswerInTime`.
