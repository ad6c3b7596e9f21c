# Children that are forked after a wake can be killed for memory although they only read.

Status: open. Rank C6.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 29.

**How it showed.** 3, and 10, of 12 children were killed. By reading, a survey can likewise kill an app near its limit.

**Cause,** from reading. Each child gets its own copy of a page that was not yet loaded, and the copies pass their allowance.

**Test.** `images/known29_forks_killed.py` in `test/known`, expected to fail.
