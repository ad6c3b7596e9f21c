# An image's `VOLUME` beneath `/tmp` is memory, so a boot empties it.

Status: partly fixed. Rank A.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** A restart lost 10 synced writes of 10, and the deploy had said nothing.

**Cause.** A folder in `/tmp` cannot be persisted, and the client dropped that error.

**Fix.** So far `deploy` only says so. To persist it, a sleep must skip mounts as it saves `/tmp`, which has not been tried.

**Test.** `TestAVolumeInTmpIsNamed`, whose end is expected to fail.
