# A program that polls a file in `/app`, as `fs.watchFile` does, is told at each wake that it has changed.

Status: fixed. Rank B.

**Found by** a tester, a model. Five wakes gave five calls of the listener, and none on `193cba1`. A polling `tail -F` printed its whole file again. Contents were right: the harm is what the app does on a change.

**Cause.** Each wake made [new overlays](../../design/own-overlays.md), and no call chooses an overlay's device number. These programs compare it with the last one that they saw.

**Fix.** A release's first stack sees the folder itself. A sleeping app's other overlays stay mounted, and a node that restarts gets their numbers back. [The design](../../design/lasting-device-numbers.md) has the options, and what still changes.

**Tests.** `TestReadOnlyFilesKeepTheirNumbersThroughASleep`, `TestARestartedNodeRegainsTheNumbersThatAreFree`.
