# Overlays of a stack's own

Topic: Saving and waking processes. Each awake stack sees read-only files through its own overlays, so that its locks meet no other stack's.

**Problem.** Locks belong to inodes, and all sandboxes had the same ones for `/`, `/dev/null`, `/usr` and equal releases. [An earlier overlay](../bugs/fixed/shared-file-locks.md) was dropped for three harms.

**Design.** [Since changed](lasting-device-numbers.md), to keep device numbers. A box, which is made ahead of time, has a mount namespace with an overlay for each mount of the template, the root and its `/dev` among them. Its sandboxes copy that, so the app and its commands still exclude each other.
The release is known only at the wake. Its overlay is made unattached, in place of the bind mount, and later sandboxes copy the mount from one that has it.

| Harm | Answer |
|---|---|
| A new device number at each wake, so mapped files were read again | Digests are remembered by the device beneath. Leaving the device out would let files of two file systems pass for one |
| Files and folders differ in device | The second layer, which Linux insists on, is for data only, and so does not count as a file system. The first try, `xino=on`, changed inode numbers and wrote a line to the kernel's log at every mount |
| Changes beneath are not seen | A remount drops each name that nobody holds. The system's overlays get one every second, or [every 10 s while the stack is idle](resting.md#the-second-round), and a release's after a mend and before a boot or a command |
| A held file stays old even so, and `/proc` no longer calls it deleted | Held files are compared with those beneath. If one differs, the stack is outdated, and later sandboxes get new overlays. Their locks then miss the earlier sandboxes' |
| So an updated program that the app started got the app's old libraries, and failed | Every 10 s the app's held files are compared, and the new overlay's is mounted on each that differs. Replacing the whole of `/usr` would part the app from all its locks. A whiteout in an upper layer would change inode numbers. PostgreSQL is left out, as it must keep its modules. The check's cost was not measured |
| And a sleep sealed an image that could not wake | A file with no link left is saved as a deleted one |

| Considered | Why not |
|---|---|
| An overlay for each sandbox | Three times the mounts, and `flock` would not hold between the app and `run` |
| A new root for each box, with `pivot_root` | It copies all the node's mounts, and visits every thread of the machine. Covering `/` does neither |
| inotify or fanotify in place of the timer | One needs a watch for each folder of `/usr`. The other reports the whole file system, which the node's own data is usually on |

**Cost.** A wake makes one overlay where it cloned a mount: 14 system calls in place of 2, and no more mounts in its sandbox. These times are from a machine with a load of over 70 on 32 cores, so they are rough.

| 40 alternating wakes of a small Node app, in ms at p10, p50 and p90 | Before | After |
|---|---|---|
| Claiming the sandbox | 1.1, 1.4, 2.3 | 1.3, 1.7, 4.6 |
| The whole rebuild, which also opens each mapped file for the first time | 5.6, 8.7, 27 | 6.2, 10.5, 28 |
| First response | 16.3, 27.0, 84 | 16.5, 27.5, 66 |

With `xino=on`, at a load of 160, the claim's median was 7.0 ms against 1.8. Making an overlay takes the kernel about 0.1 ms. In a Go loop that also closed them it took 0.19 ms at p10 and 2 ms at p50, which we did not explain.

| Off the wake's path, at p10 | Time |
|---|---|
| A box's root and `/usr`. A wake that finds the pool empty pays it | 0.6 ms |
| A remount: one a second for each awake stack, and one more for each shared folder. It seems to wait for RCU, and was not measured with hundreds awake | 0.2 ms |
| Checking the copy of `/etc`, of 976 entries, before a boot | 5 ms |

**What it could harm.** No connection passes through an overlay to a socket, so one in a shared folder must be shared by itself. Linux calls changes beneath an overlay undefined, and this has run on 7.3 only.

**Tests.** `TestLocksOnReadOnlyFilesHoldWithinAStackOnly`, `TestUpdatedAndMendedFilesAreSeen`, `TestWatchesOnReadOnlyFilesSurviveASleep`, `TestAFileIsNotReadAgainThroughANewOverlay`.
