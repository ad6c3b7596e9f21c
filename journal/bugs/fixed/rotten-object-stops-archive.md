# One rotten object in an S3 store stopped a whole restore, or all uploads.

Status: fixed. Rank A.

**Found by** a tester, a model, on SeaweedFS.

**How it showed.** One bit of one link was flipped on the store's disk. `restore-cluster` then restored no app. A bad newest link ended that app's uploads for good, and a bad roster those of all apps after a restart, so later writes were lost with the cluster.

**Cause.** Damage was expected as bad bytes. A store that checks its disks cuts the body or answers 500, and that passed for an outage, which every caller waits out.

**Fix.** The bucket tells the two apart, in one place. After a cut body, a 500 or an I/O error it reads another object and then this one again, three times. Only if the others arrive and this one never does is it damaged, which all callers already handle. A refusal, a timeout or an order to slow down is never damage.

**Cost.** A rotten object is fetched four times up to its bad place. If a store loses only some of its disks for a while, what is on them is uploaded again.

**Tests.** `TestAnObjectThatAloneKeepsFailingIsDamaged`.
