# An app that had files in `/data` did not get an image's new `VOLUME` there.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**Cause.** [The first fix](volume-in-data-missing.md) added the folder to the image's files, and no release changes a folder in which the app has written.

**Fix.** In `/data`, a release still adds the folders that hold no file, within folders that the app has. Making their parents too would show the app half of a shipped store.
A list of `VOLUME`s in the release would be exact, but earlier nodes refuse new fields.

**Cost.** An empty folder of the image that the app has removed is back after a deploy. A new `VOLUME` with files in it is put aside and named, as before.

**Test.** `TestANewVolumeIsMadeAmongTheAppsFiles`.
