# After a sleep, stores into a mapping went to another file, and a nameless file of `/data` had become memory.

Status: fixed. Rank A13.

**Found by** the storage tester (`storage/mapped_name_cr`, `tmpfile_link`) and the images tester (`images/scratch_file_becomes_memory`), both models.

**The mapping.** An app mapped `/data/report\r` beside `/data/report`, and after a wake overwrote the latter. The save read `smaps` with Go's line scanner, which drops a final carriage return.
It now splits at line feeds alone. Those are the only bytes that the kernel escapes there, and a name with that escape was already read from `map_files`.

**The nameless file.** A deleted or `O_TMPFILE` file of `/data` was saved by content and came back as a memfd. `linkat` then failed with `EXDEV`, so a synced upload was lost, and 400 MB
of scratch data killed an app of 256 MB. It is now made again with `O_TMPFILE` on its volume, with its mode. Keeping the orphan inode through the sleep would spare the copy,
but a tenant cannot open an inode that has no name, and a crash must still free it.

**Cost.** The content, up to the 128 MiB that an image may hold, is written to the volume at each wake. An older image still brings such a file back as a memfd.

**Tests.** `TestStateSurvivesSleeps`: `mapped_files_with_white_space_in_their_names` and `nameless_files_stay_on_their_volume`.

**Found later,** by a tester of this fix. Such a file lost the room that `fallocate` had reserved, which a wake now reserves again if it covered the whole file. One that had not been written yet
showed a link, so the sleep refused it: the kernel does not always take that link away, and now asks again. `nameless_files_keep_their_reserved_room` tests both. [A full volume refused such a file](../fixed/nameless-file-over-quota.md), too.
