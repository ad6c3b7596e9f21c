# Beside a restore, an app could take three times its disk limit, and keep it.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** Under `--max-disk 128M`, an app wrote 350 MiB to `/data` while a dump came slowly. The restore was then refused as too large, though it had one empty table.

**Cause.** A restore raised the quota of both live volumes, and measured its own size as their growth.

**Fix.** The extra room is a `volume.Stage`, which only inodes made in the restore's own folders may use. They are counted apart, which also gives the backup's true size. The app can reach that folder in `/data`, so a rename or link across its edge fails with `EXDEV` until the app has been stopped for the swap. The stage ends before the restore boots the app.

**Cost.** Beside a database that is at its limit, the new cluster is written without the kernel's cache, which is slower. The mount keeps some 40 bytes for each staged file.

**Left.** A request can boot the app between the swap and the removal of the old files. For that moment it has the stage's room.

**Tests.** `TestOnlyStagedFilesGetAStagesRoom`, `TestAnAppKeepsItsDiskLimitWhileARestoreLoads`.
