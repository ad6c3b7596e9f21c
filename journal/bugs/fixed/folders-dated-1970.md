# Every folder of a release was dated 1970.

Status: fixed. Rank A.

Found at `193cba1` by a tester, a model.

**How it showed.** Bootsnap, with its cache in `/data`, did not see a new release's new file. Python could not zip a folder.

**Cause.** Packing left out the folders' times, so that more archives would be equal.

**Fix.** They are packed, the top one too. A folder with no time, from an earlier client or an image, takes the newest in its archive, which is the same on every node. Links had the time of their unpacking, and now keep their own. A release that is unpacked already stays as it is.

**Tests.** `TestFolderIsPackedWithoutExcludedFilesAndStoredOnce`, which had asserted 1970, `TestAFolderWithNoTimeTakesTheNewestInItsArchive` and `TestBootsnapSeesTheFileThatAReleaseAdds`.
