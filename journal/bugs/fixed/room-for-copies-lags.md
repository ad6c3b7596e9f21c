# The memory that a woken app's forks were allowed for their copies could fall short of what the copies took

Status: fixed. Rank C6.

**Found by** CI, which failed `TestTheRoomForCopiesEndsWithTheForksThatHadThem` once: 127.5 MiB were allowed for 128 MiB of copies. The test had passed five full runs before.

**A wrong guess.** It looked like a test with no slack, and the obvious repair was a lower bound. Printing the allowance beside the true count showed that the test was right:
on a busy machine 7 of 96 wakes ended with less room than copies. An app close to its limit could be killed for pages that it had not asked for.

**Cause.** The copies are counted whenever a 128th of the limit has been announced since the last count. A count saw only the pages that had landed. Those that were announced and
still on their way, half a MiB for each read in flight, belonged neither to that count nor to the next step. Two steps of slack hid this, unless several readers were held up at once.

**Fix.** `tree.withRoom` keeps the number of pages under way, and a count adds it. In 300 wakes the least allowance was then 130.5 MiB; the rule guarantees 130.
It costs two atomic additions for each batch of pages.

**Tests.** `TestTheRoomForCopiesCoversThePagesThatAreOnTheirWay` holds pages under way, and fails every time without the fix. The test that found it is unchanged.
