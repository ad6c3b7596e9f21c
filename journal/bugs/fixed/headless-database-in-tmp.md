# An empty or encrypted SQLite database in `/tmp` with an unusual name was saved, and then its connections did not exclude each other.

Status: fixed. Rank B.

**Found by** a model that read [the entry on SQLite](sqlite-device-number.md), where it was left over.

**Cause.** `/tmp` gets a new device number at a wake, so a save refuses an open database there. It knew one only by header, name or lock.

**Fix.** It also refuses a file of whole pages that is open with `O_NOFOLLOW`, as SQLite opens them, if the process maps code that has SQLite's header text.
Without that last condition every Python app with an empty temporary file would have stopped sleeping.

**What remains.** SQLite before 3.31 does not set that flag, and code in `/data` is not searched. The cure for all is [a lasting device number](../open/file-numbers-change.md).

**Cost.** A save with such a file reads the process's code once. An app that has both SQLite and an empty temporary file open sleeps by a clean stop.

**Test.** `TestUnsupportedStateIsNamed` (`empty_database_with_any_name_in_tmp`).
