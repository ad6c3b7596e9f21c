# A release that never listens is called healthy if something else answers on its port.

Status: open. Rank B12.

Found at `5369cf9` by the testers of backups and of the guards between tenants, both models.

**How it showed.** A deploy passed on the listener of an older version. `env set PORT=5432` reported success, and the app gave 502 from then on.

**Cause,** from reading. The probe in `host` takes any listener for the new version's, and `Change.Check` allows the ports of the stack's own servers.

**Test.** `backups/port_of_old_version.py` and `tenants/port_of_database_accepted.py` in `test/known`, expected to fail.
