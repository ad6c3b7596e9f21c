# After a package update, a stack that was renewed could boot at its next wake, or be renewed onto the former files

Status: fixed. Rank C3.

From [a run on 48 machines](../../runs/fleet-share-of-1200.md) and from CI, traced by a model.

**How it showed.** Six of the 720 wakes after libc's update booted one or more parts: "libc.so.6 has changed since it was saved". Every node had had the new file for over six minutes. Five of the six had been offered to a standby.
In CI a renewed app met the former `node` in the same way, and after the next renewal the stack still mapped a former file.
The test's own log showed the first half in 7 runs of 7 that passed. Its two successors that "exited with status 1" are meant to.

**Cause.** An overlay shows a replaced file for as long as anything holds that name. [A sleeping app's overlays are kept](../../design/lasting-device-numbers.md), and were refreshed at moments when we took them to be unused. They were not:

1. A save opened each mapped file through `/proc/PID/map_files`, for a copy that is made up to 10 s later. The node's descriptors showed 50 such files at the failed wake. They hold the sandbox's mounts, and evidently the former files on which a successor's new ones are mounted.
2. So the refresh at the sleep missed those names, and nothing looked again. That fits the standbys: a former home still had such an overlay when the renewed image came back. We did not repeat that run.
3. A renewal's boot escaped only if the pruning after its stop had dropped the overlays first, which is a race. If only a server was renewed they were never dropped.

**Fix.** Nothing depends on who holds what, or for how long:

| Step | Now |
|---|---|
| A wake that finds another file than the node has, or keeps | Tries once more on new overlays. That also covers an update in the middle of a rebuild. A wake that goes well does nothing more |
| A stack with a part that was stopped for a renewal | Gets new overlays from the start |
| A copy that nobody waits for | Is read from the installed file, if that has the content |

The app sees new device numbers in `/usr` after such a second try, or if it wakes while its server's renewal boots.
Any other boot can still meet a held file. It then counts as outdated, and is renewed.

**What failed.** `609500a5` refreshed once more at the next wake, on the guess that a dying process held the file for a moment. Making the copies at once changed nothing, since they take seconds too.
To compare each mapped file before every wake would cost all wakes two lookups a file. New overlays for every boot would have to be freed while their box lives.

**Tests.** `TestARenewedAppWakesWhoeverHoldsItsFormerFiles` and `TestARenewalBootsWhatIsInstalledWhoeverHoldsTheFormerFile` hold the files themselves, and failed every time before.
