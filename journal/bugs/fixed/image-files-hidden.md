# An image's files in `/tmp` were hidden from its app, as were those in `/data` if the app existed already, and `deploy` only said so.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/image_files_hidden.py`).

**How it showed.** A seed database that was copied to `/data` was not there.

**Cause.** The sandbox has folders of its own at those places.

**The first fix.** The image's `/run` is shown, read-only. An `/etc` or `/run` that is a link is packed as a folder of links. `deploy` names the folders that stay hidden.
It refuses a new app whose image has files in `/data`, before the upload. Only a new volume would get those files under a container runtime, so an app that exists is not refused, and none that `5369cf9` deployed is.

**What it could harm.** An image with litter in `/data` can no longer make a new app, also one that is made to restore a backup into. It must be rebuilt, or follow another first deploy. Empty files and folders do not count.

**A copy into `/data` was built twice, and taken out.** Two testers, both models, broke it.

| Version | What went wrong |
|---|---|
| Any image is copied to a volume whose log has no write (`e856367`) | The copy raced the old version, and replaced files that it had synced. Deleted files came back after a restore. A failed deploy left its files behind |
| Only the first release's image, with the log read at that moment (`d84b123`) | A copy that a kill had cut short was finished after a rollback, and brought back a deleted file, or gave one image another's files. A failed restore counted as a write, and hid the files for good. An app of `5369cf9` whose hidden files exceed `--disk` no longer booted |

A refusal harms no data. The common cause was that the copy is ordinary writes to a live volume, with its progress kept in that volume.
A safe one would be one step of the app's creation, recorded in the log, as a restore's swap is.

`/tmp` is memory, and is written whole at every sleep. Common images leave build litter there, so a copy would slow their wakes and a refusal would keep them out.

**The second fix: copy or refuse.** `/tmp` is new and private at each boot, so a copy has none of those races. Each boot and command gets one, of up to 1 MiB and 256 entries; a tester, a model, measured about 12 ms
of a wake for that much. More is refused, and so is anything in `/data`, empty folders too, unless the deploy says `--hide`. The release records that it wants the copy. So one that was deployed before gets
no stale lock file at its next boot, and a replica of an earlier release cannot hide the files in silence.

`--hide` is not remembered, like `--exclude`. The price is one refused deploy, with the flag in its message, for a script that hid files before. Remembering it would have hidden a later image's seed with no word.

**Tests.** `TestDeploy/image`, `TestAnImagesFilesInRunAreSeen`, `TestALinkedEtcBecomesAFolderWithTheSameFiles` and `TestFilesThatASandboxCoversAreCopiedRefusedOrGivenUp`.
