# A `VOLUME` behind a link began empty when a later image changed the link.

Status: fixed. Rank A.

**Found by** a tester, a model. 3 runs of 3.

**How it showed.** With `/opt/shop -> shop-1.0` and `VOLUME /opt/shop/data`, the image for 1.1 deployed without a word, and its folder was empty. The files were still in `/data/.persisted/opt/shop-1.0/data`.

**Cause.** A persisted folder is stored under its path without links.

**Fix.** A release notes where each linked name was first stored. If a later image leads that name elsewhere, the client makes that place a link to the stored folder.
For a release without the note, `deploy` refuses if a linked folder is new and a persisted one is left unnamed. One deploy of the running image makes the note.

| Other option | Why not |
|---|---|
| Store under the name as written | Every folder that is stored behind a link today would have to move, in backups and points too |
| Pair old and new folders by their last names | A guess, and a wrong one gives an app another folder's files |
| Always refuse | Such an image changes its link in every version, and may have no `mv` |
| A new field of the release | It would need every replica upgraded. A variable of the image passes through earlier nodes |

**Cost.** Once it is a link, the folder no longer follows the image's files, even if the app has never written there. Docker's named volumes do the same.

**Tests.** `TestAVolumeKeepsItsFilesWhereverLaterImagesLeadIt`, `TestAVolumeThatMayHaveMovedIsAskedAbout`.
