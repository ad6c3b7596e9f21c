# SQLite in `/data` was corrupted by two sleeps, because the volume's device number changed.

Status: fixed. Rank A2, and one find of C6.

**Found by** the storage tester, a model: `storage/sqlite_empty_at_sleep`, `sqlite_stale_reader`, `sqlite_readonly_stale` and `sqlite_encrypted`.
The lifecycle tester, a model, found `lifecycle/loop_device_boots_sqlite_app`.

**How it showed.** An app woke with an empty `/data`, opened a database and slept again. From then on about half of its acknowledged rows were lost, and `integrity_check` failed.

**Cause.** Two guesses. To save a few milliseconds, an app that woke with an empty `/data` got a plain mount, with whatever device number was free. The next sleep was to notice
an open database and stop the app, but knew one by a writable descriptor and SQLite's header. An empty, read-only or encrypted one passed. SQLite keys its in-process locks by
device and inode, so connections from before and after the next wake did not exclude each other.

**Fix.** `/data` always gets its own device. A sleep records the device of every file that is open there, whatever it holds, and a wake checks it. With no lasting
device, any open file means a clean stop.

An older image that lists no database does not say which device it had, and the volume cannot tell either. If it has a readable file open in `/data` it boots once.
Booting for every open file was the plainer rule, but would have cost each app that keeps a log there its memory for nothing.

In `/tmp` no file keeps its numbers, and refusing every open file would stop most apps from sleeping. There the guess stays, widened to read-only descriptors, SQLite's lock bytes
and the usual names. An empty or encrypted database in `/tmp` with another name and no lock still passes. `/tmp` holds nothing durable.

The other find: a loop device that is being removed gives `ENXIO` and then `ENOENT`, and only the first was waited out. The mount fell back to a plain one, and the app booted.
Both now get 5 s. That race has no Go test, as nothing can hold the kernel in mid-removal.

**Cost.** A wake with an empty `/data` now adds a loop device too, a few milliseconds of CPU.

**Tests.** `TestDataKeepsItsDeviceNumberWhileItIsEmpty`, `TestUnsupportedStateIsNamed`, `TestAnOldImageIsRefusedIfItMayKnowAFileByADeviceThatItDidNotRecord`.
