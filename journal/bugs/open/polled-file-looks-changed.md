# A program that polls a file in `/app`, as `fs.watchFile` does, is told at each wake that it has changed.

Status: open. Rank B.

**Found by** a tester, a model. Five wakes gave five calls of the listener, and none on `193cba1`. A polling `tail -F` printed its whole file again. Contents are right: the harm is what the app does on a change.

**Cause.** Each wake makes [new overlays](../../design/own-overlays.md), and no call chooses an overlay's device number. These programs compare it with the last one that they saw.

**A way.** None is tried. Keeping a sleeping stack's overlay would keep its number on one node, for a mount per stack.

**Test.** `test/known/images/polled_file_looks_changed.py`.
