# A release that gives only 404 goes live if the app has no health path.

Status: fixed. Rank C.

**Found by** reading, and shown by a tester, a model. The 404 is the release's own answer, so this is an outage, which a rollback ends.

**Cause.** The node sees the same bytes as from an app that has given up its front page.

**Tried earlier.** [Other refusals](../fixed/refusing-release-goes-live.md) were made to fail. Grading a 404 lower was weighed and not built: every API with no front page would boot three times in each deploy, once as the old release on the new schema.
Storing in each release whether it had a front page was weighed too: a first release is never asked for it, so the second would go unchecked.

**A first fix lost data.** It did both: a release noted its 404, and after any other the current release was booted to compare. A tester, a model, showed within minutes that this boots every older API after the new migration.
An app that fits the schema to its models as it boots, as Sequelize and TypeORM can, then dropped the column that the migration had filled.

**Fix.** Nothing is booted for a 404. The version that serves is asked for its front page. If it has been stopped, its release's note tells whether it had one, and with no note the 404 passes.
The older comparison, for 400, 403 and 500, had the same danger, so a release with a migration now asks the version that serves there too.

**Cost.** One more `GET /` in an API's deploy. An app that gives up its front page on purpose needs a `--health-path`.

**What remains.** A changed variable that loses the routes is not seen. The rest of that loss has [its own entry](old-release-boots-after-migration.md).

**Tests.** `TestAReleaseThatTurnsAllAwayReplacesOnlyOneThatDoesToo`, `TestTheCurrentReleaseIsNotBootedForA404OrAfterAMigration`, `TestAReleaseThatIsNotRunningIsKnownByWhatItServed`.
