# After a failed deploy, an app with a full `/data` could neither boot nor run `rm`.

Status: fixed. Rank C.

**Found by** a tester, a model.

**Cause.** The persisted folders' record still named the failed release, so each start had to write it.

**Fix.** A lack of room stops a start of the current release only if files must move. The record is then written by a later one.

**Test.** `TestTheCurrentReleaseStartsOnAFullVolumeAfterAFailedDeploy`.
