# A rewind that had failed happened seconds later

Status: fixed. Rank A.

**Found by** a tester, a model, in a record of clients' requests.

**How it showed.** After Ctrl-C, `history` showed no rewind. It came 8 s later, and took ten newer rows and jobs.

**Cause.** The verb ignored its caller's leaving during the whole eviction, not only during the save.

**Fix.** The plan carries the caller's context, which ends the wait and the freeze, and is checked last before the seal. A minute's wait ends it too. Once the seal is made, the boot goes on without the caller.

**Cost.** A rewind fails beside a recovery of over a minute. A caller who leaves while the seal commits still has to look at `history`.

**Test.** `TestARewindWhoseCallerHasLeftNeverHappens`. None covers the minute or the boot.
