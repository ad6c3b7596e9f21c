# A restore can refuse requests for a few seconds if the top of `/data` has 20,000 names.

Status: partly fixed. Rank C.

**Found by** a tester, a model. Requests were held or got 503 for 11 s, and for 19 s on a loaded machine. Nothing is lost. Files in a folder move as one name.

**Cause.** While the app is stopped, the swap renamed each old name and each new one with `mv`, which takes several requests through FUSE.

**Fixed.** The node renames them within the volume and tells the kernel, and the script then finds only what is left. On four cores of a machine at a load of 40 to 100, two or three runs each:

| | From the database's restart to the app's boot | Longest gap between answers |
|---|---|---|
| Before | 12.9 s (one run) | 16.4 s |
| With no commit for each rename | 13.5 to 14.3 s | 16.5 to 17.6 s |
| Within the volume | 2.0 to 2.7 s | 6.5 to 8.6 s |

We had first guessed that commits were the cost. They are made only for files from before the stack's last wake, which these runs did not have, so the node's own renames still make none. [The first form of that lost data](../fixed/rename-after-restore-is-lost.md).

**Left.** The point before the restore, the check of the staged files and the renames each still take time by the name. An exchange of two listings in one record would need a new format.

**Tests.** `TestNamesThatTheNodeMovesAreSeenSoByTheKernelAndTheStore` and `TestASwapCommitsNoNameByItselfButAProgramsRenameDoes`. `TestARestoreOfManyFilesRefusesNoRequest`, with the tag `long`, is expected to fail on a busy machine.
