# A release that is too large to store is refused, and takes the running app and its cache with it.

Status: fixed. Rank C5.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** It had 140,000 empty arguments.

**Cause.** `Change.Check` does not bound lists, and `Tenure.Append` ends the tenure when a record cannot be encoded.

**Fix.** `Change.Check`, which runs before anything is touched, bounds all of a change's text but the variables at 512 KiB. Each string counts 16 bytes more than its length, which
keeps every list far below the decoder's 131,072 elements. `Append` still ends the tenure, as it must for a write that it cannot log.

**Test.** `TestAReleaseThatALogCouldNotHoldIsRefusedFirst`. First shown by `tenants/refused_release_kills_app.py`.
