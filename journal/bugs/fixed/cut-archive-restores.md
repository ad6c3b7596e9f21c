# A `data.tar` that was cut after a file of zeros was "Restored", without its later files

Status: fixed. Rank B.

**Found by** the tester of the operator's tools, a model: `cut_archive_restores.py`.

**Cause.** `tar` takes an archive that is cut between two files for whole. The client made up for that by asking for 1,024 zeros at the end, which a file's own content can supply.

**Fix.** The node has `tar` say where and why it stopped. It must have met the closing zeros, no more than 22 blocks before the end. That also refuses a copy whose rest is zeros, unless that rest is under 11 KiB.
Walking the archive in the client was the first idea, but would not cover older clients, nor other callers of the API.

The script itself no longer cuts anything, since its file of zeros is now archived as a hole. The test builds its own archives.

**Cost.** An archive from `tar` with a blocking factor above the default is refused.

**Test.** `TestAnArchiveThatEndsInZerosTooSoonIsRefused` in `internal/host`.
