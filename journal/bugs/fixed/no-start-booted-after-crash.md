# A crash during an import booted a release that was deployed with `--no-start`.

Status: fixed. Rank B.

**Found by** the model that designed [booting ahead](../../design/booting-ahead.md), as a gap of that design.

**How it showed.** If an earlier version had run, a crash during a tunnel or command had the app booted ahead, on a half-imported database. With workers it booted within 10 s, also as a first release.

**Cause.** Whether the release had run was guessed from the parts that the last seal named, which an earlier version had used.

**Fix.** The state says `Unstarted` from the release's record until a record that comes just before its first boot. Neither booting ahead nor the search for stranded workers touches such a stack.

**Left.** Below format level 6 the old guess stands. A scheduled call or a job that falls due still boots the release, as a request does.

**Cost.** One commit in the first boot.

**Tests.** `TestACrashBootsAReleaseWithoutAStartOnlyOnceItHasRun` in `test/ops`, and a case of `TestAStackThatWouldBootIsBootedAhead`.
