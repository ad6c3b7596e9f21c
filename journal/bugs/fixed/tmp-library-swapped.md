# After a wake, `dlopen` of a library in `/tmp` could return another one.

Status: fixed. Rank B.

**Found by** the memory tester, a model: `memory/tmp_library_swapped`.

**How it showed.** An app unpacked, loaded and deleted a plugin between sleeps. Within 141 sleeps one plugin answered with another's code.

**Cause.** glibc tells libraries apart by device and inode. Each wake mounts a new tmpfs, which counts inodes from the start, and Linux gives it the lowest free device number: often one that the app had seen.

**Fix.** The image records each entry's inode number, and the highest that the program holds, by a deleted file too. A wake makes the files in that order and uses up the numbers between, so each keeps its own and new files come after.
`/tmp` always gets an even device number and `/dev/shm` an odd one, so that neither is taken for the other.

| Considered, by reading | Why not |
|---|---|
| Never give an app a device number twice | The list grows with each wake, and each number on it costs a mount to step over |
| Keep every file's number | An app that makes a file for each request would pay for all of them at each wake. Files that nothing holds keep theirs only up to 1,024 |
| One tmpfs for both folders | They would share their limits |

**Cost.** Two system calls at a wake for each number that is used up. Past 32,768 the app sleeps by a clean stop. [Deleted files no longer cost either](../open/temp-files-spoil-wakes.md). A sandbox may make a tmpfs or two in vain.

**Tests.** `TestStateSurvivesSleeps` (`inode_numbers_pass_to_no_other_file`), `TestTheTemporaryFoldersNeverGetEachOthersDeviceNumber`.
