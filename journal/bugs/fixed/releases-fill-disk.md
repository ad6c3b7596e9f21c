# Deploys of large files can fill the nodes' disks, whatever the app's `--disk`.

Status: fixed. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** Three disks went under 30 MiB free, and a neighbour's writes failed.

**Cause.** `bundle.Store.Put` has no quota and leaves no reserve, and ten releases are kept.

**Fix.** Releases get the rule that volumes have: a tenant that holds over 64 MiB must leave as much free as it holds, up to 16 GiB. It is applied as bytes and entries are written, with
a token's uploads of the last hour as its holdings; and before a new bundle goes to the replicas, with the app's kept releases and recent failed deploys. A fetch for a release that exists may
take all but 32 MiB, since refusing it would keep the app down. The script's disks now stop at 395 MiB free of 850.

A reserve that is a fraction of the disk was dropped: it refuses small deploys on a large disk that is nearly full of other things. Counting releases against `--disk` would have
broken apps with a large image and a small database.

**What remains.** Holdings of the last hour are kept in memory, so a restart forgets them. Unused bundles are not collected sooner when room is short.

**Test.** `TestATenantsBundlesLeaveRoomOnTheDisk`. The check before the copy to the replicas has only the script. First shown by `tenants/releases_fill_disk.py`.
