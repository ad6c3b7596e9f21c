# An image's files in `/tmp`, and those in `/data` unless it is a plain folder of the app's first release, are hidden from the app, and `deploy` only says so.

Status: partly fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/image_files_hidden.py`).

**How it showed.** A seed database that was copied to `/data` was not there.

**Cause.** The sandbox has folders of its own at those places.

**Fix.** The first release's `/data` is copied to a volume that was never written to, before any program of the image's sees it. The copy runs as the tenant, in a sandbox. It is made in a folder of its own, whose presence
has the next start begin again, and then moved into place without replacing anything. The image's `/run` is shown, read-only. An `/etc` or `/run` that is a link is packed as a folder of links.

**What it could harm.** Files that an app has deleted must not come back, so an empty volume is not enough: the log must never have had a write to it. An app that is deployed already, and has never written to `/data`, gets
the files at its next boot if it still runs its first image. If they exceed `--disk`, that boot fails and says why.

**What went wrong on the way.** At first any image was copied, and the log was read once for each epoch. A tester, a model, showed that a restored or used volume then got deleted files back, that a failed deploy left its files
to the old version, and that a failed copy was resumed in a used volume. So the log is read at the moment, only the first release counts, and a copy begins again only in a volume that holds nothing else.

**What remains.** A later image's `/data`, for that reason. `/tmp` is memory, and is written whole at every sleep. Common images leave build litter there, so a copy would slow their wakes and a refusal would keep them out. `deploy` names such a folder.

**Cost.** An image with files in `/data` runs one more short sandbox before its first program on a home.

**Tests.** `TestDeploy/seeds`, `TestAnImagesFilesInRunAndInANewDataAreSeen`, `TestALinkedEtcBecomesAFolderWithTheSameFiles` and `TestFilesThatASandboxCoversAreNamed`. `containers/image_files_hidden.py` in `test/known` shows what remains, and is expected to fail.
