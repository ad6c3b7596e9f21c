# On some kernels, a node whose `/usr` is an overlay saved no images, so every wake was a boot.

Status: fixed. Rank C8.

From the developers' own runs; they are models.

**How it showed.** Each part slept by a clean stop: "cannot save the program /usr/bin/python3.11, which is deleted or no longer mapped". `fleet-share` gives each node such an overlay, so [all its sleepers booted](../../runs/full-storm-of-c1282c40.md#fleet-share-failed) on a machine with Linux 6.18.
A container's root is an overlay too.

**Cause.** Each stack has [overlays of its own](../../design/own-overlays.md), which then lie over another. Some kernels show a mapping through both as a file of the lower one, with that one's device and a name that begins at the upper one's layer.
So `/proc/PID/maps` and `map_files` said `/bin/python3.11`, where `exe` said `/usr/bin/python3.11`. The node could not have noticed an updated library either, or renewed a loader's notes. Our first guess, a short disk, was wrong.

| Debian's kernel, under QEMU | 6.12.100 | 6.12.124 | 6.18.15 | 7.3.11 |
|---|---|---|---|---|
| The name of a mapping | Wrong | Right | Right | Right |

So it goes by the build, and not by the series. The machine that first showed it wakes from images with the fix, on 6.18.44.

**Fix.** `proc.Sight` corrects the name and the device wherever mappings are read. It tries each of the process's overlays over that device, and takes the path with the same inode, or for a replaced file the one with its name. A node without nested overlays does none of this.
Binding `/usr` in place of the overlay would have been shorter, but stacks would meet each other's locks again.

**Test.** `TestAFileThatIsMappedThroughTwoOverlaysHasTheNameThatItsProcessSees`, which also gives what such a kernel would say. On 6.12.100 with such a `/usr`, a Node app booted at each of three wakes before.
With the fix it and a Python app with both servers woke with their memory, also twice after libc and Node were replaced, and were listed as outdated.
