# A deploy can boot the old release once after the migration, so an app that fits its schema to its models as it boots can drop what the migration has added.

Status: open. Rank A.

**Found by** reading, after a tester, a model, had shown [the same loss for a 404](../fixed/release-of-404s-goes-live.md). `3674944e` has it too.

**How it shows.** It takes a `release:` line, a new front page or health path that gives 400, 403, 500 or 503, and an old version that is not running or has had to stop first. The deploy then succeeds.

**Cause.** To learn whether the old release does any better, the node boots it. A failed deploy, or a visitor during the migration, would boot it too, but here nothing has failed and nobody has asked.

**Fixed so far.** A version that runs is asked and not booted, and nothing is booted for a 404.

| Weighed for the rest | Why not |
|---|---|
| Let the new release pass | Django's 400 and Rails' 403 for an unknown host would go live, which [was a bug](../fixed/refusing-release-goes-live.md) |
| Refuse it | An API that always gives 403 could not be deployed, and the refusal boots the old release anyway |
| Store each release's grade, in place of `HasFrontPage` | Not tried yet. Releases that are live today have none, so each would boot once more |
| Wake and ask the old release before the migration | Not tried yet. It has no gap, and costs each such deploy a `GET`, or a boot |

**Test.** `TestAReleaseThatIsNotRunningIsNotBootedAfterAMigration`, expected to fail.
