# A release that is too large to store is refused, and takes the running app and its cache with it.

Status: open. Rank C5.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** It had 140,000 empty arguments.

**Cause,** from reading. `Change.Check` does not bound lists, and `Tenure.Append` ends the tenure when a record cannot be encoded.

**Test.** `tenants/refused_release_kills_app.py` in `test/known`, expected to fail.
