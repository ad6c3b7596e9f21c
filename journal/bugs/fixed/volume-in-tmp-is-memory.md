# An image's `VOLUME` beneath `/tmp` was memory, so a boot emptied it.

Status: fixed. Rank A.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** A restart lost 10 synced writes of 10, and the deploy had said nothing.

**Cause.** A folder in `/tmp` could not be persisted, and the client dropped that error.

**Fix.** It is persisted like any other. The sandbox makes the place to mount it on, and the copy of the image's `/tmp` passes over it. We had feared that a sleep would save the mount with `/tmp`, but it skipped mounts already. Earlier nodes could not boot such a release, so it needs format level 6. `VOLUME /tmp` itself, which Java images declare for scratch files, stays memory, and `deploy` says so.

**Test.** `TestAVolumeInTmpIsPersisted`, `TestEarlierReplicasGetNoPersistedFolderInTmp`, and the end of `imageBringsItsOwnRoot` in `test/e2e`.
