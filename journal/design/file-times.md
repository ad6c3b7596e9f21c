# Files' times of birth and access

Topic: Data and ownership. Births lie in a table beside the inodes, and a read moves the time of access without a commit of its own.

**Problem.** Apps delete by age. With no birth, [every upload looked 57 years old](../bugs/fixed/files-born-in-1970.md). With no time of access, a file in daily use looked abandoned.

## Where a birth is stored

An inode's record has 64 bytes, of which two are spare. These were weighed by reading; only the last was built.

| Option | Why not |
|---|---|
| Show the time of change | Moves with every write, so lists by creation are wrong |
| Records of 128 bytes | Every volume's table must be converted, and PostgreSQL's doubles for nothing |
| A hidden file, written with the old operations | Needs no format level, but each new file logs a block of up to 4 KiB, and SQLite makes one for each commit |
| **A second table, and one more field on an inode's operation** | Chosen. Snapshots and diffs carry it with no change. It adds 9 bytes to that operation, and a block for 512 inodes |

The field is written from format level 5, and only for `/data`.

**Files with none stored** get a guess, which their next change stores. No earlier release moved the time of access, so that is the exact birth unless a program has set it. If one seems to have, the guess is the time of change,
which is never early. A file that was given an old time of access, to the nanosecond, and then written to is still dated by that time.

## Reads

The rule is Linux's `relatime`. The new time goes with the next batch or the sleep, so a read waits for nothing, and a crash can lose it, as on a local disk.

The mount hears of no read from the kernel's cache, nor of any `open`. Asking to hear of opens would add a round trip to each. Instead a file's pages are dropped once its time is a day old,
which is looked at hourly and when a program sets it. An app that stays awake thus reads each file again once a day. Pages that are mapped are not dropped, and so not seen.
A wake's reading ahead counts as a read, which errs towards keeping a file. Listing a folder does not.

## Backups

`data.tar` has both times. GNU tar warns about libarchive's keyword for a birth, so that is a PAX comment. No system call sets a birth, so the node reads the headers as they pass, and dates the staged files itself.
Files from an older backup are born at their restore.

## Elsewhere

A wake gave each file in `/tmp` its time of modification as that of access. Images now keep both. Birth and change there are those of the wake: Linux has no way to set them. In `/app` they are those of the unpacking.
