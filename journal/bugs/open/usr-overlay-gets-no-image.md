# On Linux 6.18, a node whose `/usr` is an overlay saves no images, so every wake is a boot.

Status: open. Rank C8.

From the developers' own runs; they are models.

**How it shows.** Each part sleeps by a clean stop: "cannot save the program /usr/bin/python3.11, which is deleted or no longer mapped". `fleet-share` gives each node such an overlay, over ext4, so [all its sleepers booted](../../runs/full-storm-of-c1282c40.md#fleet-share-failed) there.
Without the overlay that machine wakes from images. On Linux 7.3 both work. Other kernels were not tried.

**Cause.** Not traced. `layout.executable` in `engine/capture` does not find the name of `/proc/PID/exe` among the mapped files. Our first guess, a short disk, was wrong.

**Test.** None.
