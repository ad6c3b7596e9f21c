# A new replica that lacked room was tried every second for ever.

Status: fixed. Rank C.

**Found by** the developers, who are models, on [twelve machines](../../runs/fleet-questions.md#0-one-machines-share) whose disks were all below repair's floor.

**How it shows.** A node logs "cannot copy replica; it will be tried again" once a second for each such group: 10,452 times on 36 nodes in a quarter of an hour. A sleeping stack's log stayed open on its home, probably for that reason. Nothing is lost, and no disk fills.

**Cause.** Repair gives the job up (`repair/room.go`), but the node stays a learner while there is no better one. Its leader offers it a copy again and again, and `fetchCopy` rests one second after a failure.

**Fix.** A learner rests for a tenth of the time that it has lacked room, up to a minute. A job of repair that waits for the copy ends the rest.

**Cost.** None known. Its leader still makes an offer every 2 s, so the log stays loaded.

**Test.** `TestALearnerWithoutRoomIsTriedLessAndLess`. It leaves repair out.
