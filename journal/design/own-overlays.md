# Overlays of a stack's own

Topic: Saving and waking processes. Each awake stack sees read-only files through its own overlays, so that its locks meet no other stack's.

**Problem.** Locks belong to inodes, and all sandboxes had the same ones for `/`, `/dev/null`, `/usr` and equal releases. [An earlier overlay](../bugs/fixed/shared-file-locks.md) was dropped for three harms.

**Design.** A box, which is made ahead of time, has a mount namespace with an overlay for each mount of the template, the root and its `/dev` among them. Its sandboxes copy that, so the app and its commands still exclude each other.
The release is known only at the wake. Its overlay is made unattached, in place of the bind mount, and later sandboxes copy the mount from one that has it.

| Harm | Answer |
|---|---|
| A new device number at each wake, so mapped files were read again | Digests are remembered by the device beneath, and without the bits that an overlay adds to an inode's number. Leaving the device out would let files of two file systems pass for one |
| Files and folders differ in device | `xino=on` |
| Changes beneath are not seen | A remount drops each name that nobody holds. The system's overlays get one every second, and a release's after a mend and before a boot or a command |
| A held file stays old even so, and `/proc` no longer calls it deleted | Held files are compared with those beneath. If one differs, the stack is outdated, and later sandboxes get new overlays. Their locks then miss the earlier sandboxes' |

| Considered | Why not |
|---|---|
| An overlay for each sandbox | Three times the mounts, and `flock` would not hold between the app and `run` |
| A new root for each box, with `pivot_root` | It copies all the node's mounts, and visits every thread of the machine. Covering `/` does neither |
| inotify or fanotify in place of the timer | One needs a watch for each folder of `/usr`. The other reports the whole file system, which the node's own data is usually on |

**What it could harm.** No connection passes through an overlay to a socket, so one in a shared folder must be shared by itself. Linux calls changes beneath an overlay undefined, and this has run on 7.3 only.

**Tests.** `TestLocksOnReadOnlyFilesHoldWithinAStackOnly`, `TestUpdatedAndMendedFilesAreSeen`, `TestWatchesOnReadOnlyFilesSurviveASleep`, `TestAFileIsNotReadAgainThroughANewOverlay`.
