# Device numbers that last

Topic: Saving and waking processes. A release's first stack needs no overlay, a sleeping app's overlays stay mounted, and a restarted node takes their numbers back.

**Problem.** [Own overlays](own-overlays.md) keep locks apart, but Linux gives each new one the lowest free anonymous device number of the whole machine. So [polled files looked changed](../bugs/fixed/polled-file-looks-changed.md).

**Design.**

1. An attribute on a release's folder names the first stack that used it on this node. That stack gets a plain mount: every other has an overlay, so no lock crosses. Its numbers are the disk's, and so last through a reboot and the upgrade from `193cba1`.
   A release that [shares files](shared-release-files.md#masks) has no first stack.
2. A save of the app puts the overlays that it sees on the *shelf*, a mount namespace of the node's. That takes no descriptor, which each fork would have to copy. Their cached names are dropped when the box closes.
   A box is now made with only its root. The wake adds the other mounts once, and they propagate to the sandboxes that were made ahead.
3. The numbers are noted in `devices/`. At its start a node that is alone on its machine mounts empty file systems until it holds all numbers up to the highest noted. Then, from the lowest, it frees one and makes that overlay.
   One pass would not do: an overlay takes two more numbers for its layers, which may be wanted next.

| What `stat` shows, on one node | `193cba1` | Before this | Now |
|---|---|---|---|
| `/app`, `/usr`, shared folders, after a sleep or the node's restart | The same | New | The same |
| `/data` | The same | The same | The same |
| `/etc`, `/tmp` | New | New | New |
| `/` itself and `/dev` | The same | New | New |

**What still changes.** The root, whose only files are devices and two shims. All outside `/data` on another node, where inode numbers always differed. An overlay's number once at the upgrade, at the restart of a node that shares its machine with another, and if something else mounts at that number while the node is down.

**A wrong first version** regained numbers beside other nodes too. On a busy machine that failed for 17 of 20, and what the others mounted meanwhile got high numbers, so that their own restarts
had to go higher still: we saw 48,000 taken, where about 600 were in use.

| Considered, by reading | Why not |
|---|---|
| A placeholder for each sleeping overlay, freed at the wake | It costs a superblock too, and each wake would race every mount on the machine |
| No overlays, and the node answers `flock` | The simplest result. But every `flock` would be held, and a signal [fails a held call](../bugs/fixed/held-calls-interrupted.md) or, once it is received, cannot end its wait |
| FUSE with passthrough on a loop device, whose number can be chosen | Each `open` and each first lookup in `/usr` would be a call to the node |
| The shelf pinned by a mount, to outlive the node | A stopped node would keep its disk busy |
| Keeping the root's overlay too | Sandboxes could no longer be made ahead |

**Cost.** A sleeping app has a superblock and a mount in the kernel for `/usr`, for `/opt` and for each shared folder. Regaining numbers near 1,500 adds under 0.3 s to a node's start, and stops at 10 s. Linux allows 100,000 mounts on the shelf; past that, numbers change.

## The volume's number

SQLite knows an open database by its device and inode numbers. In `/data` both last through every sleep and move: the volume is mounted on an empty loop device whose number
follows from the stack's identity. If a former home on the same machine still has that device, the volume gets another, which its later wakes ask for.
