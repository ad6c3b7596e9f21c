# After a crash, workers stayed down if a tunnel came first, or the crash ended a rewind.

Status: fixed. Rank C.

**Found by** two testers, models, on three nodes.

**How it showed.** A dashboard reconnected through `tidewell tunnel` after a kill, and 96 s later 26 jobs still waited. A home that was killed just after a rewind's record left the app stopped, with no next wake.

**Cause.** The search for stranded workers skipped any stack that had an epoch. A rewind's seal named no wake, and only the dead node knew that a boot was due.

**Fix.** The search also boots the app in an epoch that follows a crash and has not asked for it. A rewind to a release with workers seals a wake. A stack whose cache is yet to become durable, as a new fork, is searched too.

**Cost.** A forced sleep within 10 s of such a rewind is followed by a wake.

**Tests.** `TestWorkersBootAfterACrashThoughATunnelComesFirst` and `TestWorkersBootAfterACrashAtTheEndOfARewind` in `test/ops`.
