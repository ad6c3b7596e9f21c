# A mapped file that is replaced during a sleep by one of equal size and modification time is taken for the old one.

Status: open. Rank B5.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 11.

**How it showed.** The woken app read the new file's bytes through its old mapping.

**Cause,** from reading. An image identifies a mapped file by size and time, and never by content.

**Test.** `images/known11_same_size_and_time.py` in `test/known`, expected to fail.
