# A release that never listens is called healthy if something else answers on its port.

Status: fixed. Rank B12.

Found at `5369cf9` by the testers of backups and of the guards between tenants, both models.

**How it showed.** A deploy passed on the listener of an older version. `env set PORT=5432` reported success, and the app gave 502 from then on.

**Cause.** The probe took any listener for the new version's. A deploy that found its port taken stopped the current version, though an older one, or PostgreSQL, had the port.

**Fix.** Every boot of the app waits until the older versions that had its port are gone, and fails if anything else still listens there, such as a command. A new release is refused at once
if its `PORT` is one of the stack's own. That check is at the home and not in `Change.Check`, so that it covers a rollback too, and a stored release can still be replaced.

**It came back.** The tester of everyday verbs, a model, deployed a release that never listens while the current one, on the same fixed `PORT`, had crashed. One request booted the old version, and the probe took its listener.
We had asked only whether the port was taken at that instant. Now a port that the current release has fixed counts as taken, running or not, so such requests wait for the deploy's outcome.

The probe does not ask who owns the listener. A command that begins to listen on the app's port during the boot would still be taken for it.

**Cost.** One refused connection before each boot.

**Tests.** `TestAnothersListenerDoesNotAnswerForARelease` and `TestAVersionThatBootsDuringADeployDoesNotAnswerForTheNewOne` in `internal/host`, and `TestAReleaseCannotHaveItsStacksPorts` in `internal/host/service`.
The scripts are `backups/port_of_old_version.py` and `tenants/port_of_database_accepted.py`.
