# SQLite in `/data` was corrupted by two sleeps, because the volume's device number changed.

Status: fixed. Rank A2.

**Found by** the storage tester, a model: `storage/sqlite_empty_at_sleep`, `sqlite_stale_reader`, `sqlite_readonly_stale` and `sqlite_encrypted`.

**How it showed.** An app woke with an empty `/data`, opened a database and slept again. From then on about half of its acknowledged rows were lost, and `integrity_check` failed.

**Cause.** Two guesses. To save a few milliseconds, an app that woke with an empty `/data` got a plain mount, with whatever device number was free. The next sleep was to notice
an open database and stop the app, but knew one by a writable descriptor and SQLite's header. An empty, read-only or encrypted one passed. SQLite keys its in-process locks by
device and inode, so connections from before and after the next wake did not exclude each other.

**Fix.** `/data` always gets its own device. A sleep records the device of every file that is open there, whatever it holds, and a wake checks it. With no lasting
device, any open file means a clean stop.

An older image that lists no database does not say which device it had, and the volume cannot tell either. If it has a readable file open in `/data` that could be a database, it boots once.
At first any readable file counted, which a tester of upgrades reported. Now the size decides: a database, empty or encrypted too, is a multiple of 512 bytes. SQLite also takes one byte for an empty file, so that counts if
it is open for writing or with `O_NOFOLLOW`, which SQLite sets. A build old enough not to set it, with a one-byte database open read-only, would pass.
Booting for every open file was the plainer rule, but would have cost each app that keeps a log there its memory for nothing.

In `/tmp` no file keeps its numbers, and refusing every open file would stop most apps from sleeping. There the guess stays, widened to read-only descriptors, SQLite's lock bytes
and the usual names. An empty or encrypted database in `/tmp` with another name and no lock still passes. `/tmp` holds nothing durable.

**Cost.** A wake with an empty `/data` now adds a loop device too, a few milliseconds of CPU.

**Tests.** `TestDataKeepsItsDeviceNumberWhileItIsEmpty`, `TestUnsupportedStateIsNamed`, `TestAnOldImageIsRefusedIfItMayKnowAFileByADeviceThatItDidNotRecord`, `TestAnOldImageWakesWithAnOpenFileThatCannotBeADatabase`.
