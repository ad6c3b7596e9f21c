# An app that holds a named temporary file after making very many wakes slowly, or boots.

Status: partly fixed. Rank C.

**Found by** a tester, a model: `temp_files_spoil_wakes`, with gunicorn renewing its workers. `62b2aab3` does not have it.

**How it showed.** Each earlier file added about 13 µs to a wake. Past 32,768 the app slept by a clean stop.

**Cause.** It is the cost of [keeping inode numbers](../fixed/tmp-library-swapped.md). A tmpfs only counts up, so a wake uses up the numbers one by one.

**Fix, for deleted files,** such as gunicorn's. They come back elsewhere in any case, and their numbers were used up only so that no other file would get them.
Past 1,024 the sleep now records the device's number instead, and later sandboxes step over it. That ends once the app holds no nameless file or shared memory from elsewhere.

**Cost.** Such a wake cannot use a sandbox that was made ahead. With over 256 such devices the app sleeps by a clean stop once.

**What remains.** A held file that still has its name keeps its inode number, at the old cost. A new one would be a wrong answer: SQLite takes such a database for moved, and refuses to write.
Choosing numbers needs another file system for `/tmp`.

**Tests.** `TestADeletedTemporaryFileAfterManyOthersSleepsAndItsNumbersPassToNoOther`, `TestTheTemporaryFoldersGetNoShunnedDeviceNumber`. `TestAnOpenTemporaryFileAfterVeryManyOthersCanBeSaved` is expected to fail.
