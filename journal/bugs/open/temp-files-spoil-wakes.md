# An app that holds a temporary file after making very many wakes slowly, or boots.

Status: open. Rank C.

**Found by** a tester, a model: `temp_files_spoil_wakes`, with gunicorn renewing its workers. `62b2aab3` does not have it.

**How it shows.** Each earlier file, deleted or not, adds about 13 µs to a wake. Past 32,768 the app sleeps by a clean stop.

**Cause.** It is the cost of [keeping inode numbers](../fixed/tmp-library-swapped.md). A tmpfs only counts up, so a wake uses up the numbers one by one.

**Attempt.** None. Giving the file a new number would bring that wrong answer back, and choosing numbers needs another file system for `/tmp`.

**Test.** `TestAnOpenTemporaryFileAfterVeryManyOthersCanBeSaved`, which is expected to fail.
