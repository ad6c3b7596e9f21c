# A deploy could boot the old release after the migration, so an app that fits its schema to its models as it boots dropped what the migration had added.

Status: fixed. Rank A.

**Found by** reading, after a tester, a model, had shown [the same loss for a 404](release-of-404s-goes-live.md). `3674944e` has it too.

**How it showed.** It took a `release:` line, a new front page or health path that gave 400, 403, 500 or 503, and an old version that had to stop first or was not running. The deploy then succeeded.

**Cause.** To learn whether the old release did any better, the node booted it. A failed deploy boots it too, but here nothing had failed.

**Fix.** A release with a migration never has the old one booted for that. The old version is asked just before it stops. A deploy wakes a sleeper anyway, so only one that has crashed or sleeps without an image cannot be asked. Then its release's note counts, and with no note the new release passes.

| Also weighed | Why not |
|---|---|
| Refuse what cannot be compared | An API that always gives 403 could not be deployed, and the refusal boots the old release anyway |
| Boot the old release before the migration | The deploy that mends an app which hangs in its boot would wait a minute for it |

**Cost.** One more `GET` to the old version in such a deploy, and up to 5 s if it hangs. A broken front page can go live over an app with no image and no note, which a rollback ends.

**Test.** `TestAReleaseThatStopsFirstOrIsNotRunningIsNotBootedAfterAMigration`.
