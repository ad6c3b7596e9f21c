# An app that has written in `/data` does not get an image's new `VOLUME` there if the image has files in it.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**How it showed.** `/data/uploads` was not made. The image's file in it was put aside, and named.

**Cause.** The node sees an image's folders, not its `VOLUME`s, and [adds only those that hold no file](../fixed/new-volume-in-used-data.md).

**What failed.** Making every folder at the top of `/data` made this one, but also the empty skeleton of a shipped store, which an app may take for a store: `TestANewVolumeIsMadeAmongTheAppsFiles` failed. A list of `VOLUME`s in the release was not tried, since earlier nodes refuse new fields.

**Fix.** The client lists such `VOLUME`s in a variable of the image's, which earlier nodes pass on unread. The node makes each, empty. Its files are still put aside and named, since no release changes a file among the app's.

**Test.** `TestANewVolumeWithFilesIsMadeAmongTheAppsFiles`.
