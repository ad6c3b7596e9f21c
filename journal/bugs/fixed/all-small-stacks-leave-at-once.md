# An orderly stop shut the doors of all small stacks at once, so each waited for all the others.

Status: fixed. Rank C.

**Found by** a tester, a model, who stopped a node of two cores with 60 small stacks awake.

**How it showed.** Requests waited up to 16 s, and some got 503. With 140 stacks the longest waited 40 s, and with 4 it waited one.

**Cause.** The turn to leave counted only bytes, so some forty stacks had it together. On a disk without room for drafts there was no turn at all.

**Fix.** At most two stacks for each core leave at once, between 4 and 32, with or without drafts. The others serve meanwhile. A turn lasts through the copy, but is not kept for a slow request or a slow standby.
A small stack waits for it for up to three quarters of its time.

**Cost.** If the turns cannot all be had by then, the rest leave together, as all did before, with less time left.

**Test.** `TestSmallStacksLeaveAFewAtATime`.
