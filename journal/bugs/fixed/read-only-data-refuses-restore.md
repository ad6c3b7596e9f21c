# A restore failed if `/data` had the mode 555.

Status: fixed. Rank C.

**Found by** a model, as a lead. `restore` said "nothing was changed: unpack the files: mkdir: ... Permission denied".

**Cause.** Its steps run as the app, and make their staging folder in `/data`.

**Fix.** They lend the owner the right to write while they add or remove that folder, so a restore that fails leaves the mode as it was. One that succeeds [gives the owner all rights](restore-loses-root-mode.md), as before. It costs two `chmod`s.

**Test.** `TestARestoreReplacesTheFilesOfAReadOnlyData`.
