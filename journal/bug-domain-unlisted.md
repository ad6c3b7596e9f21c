# Adding and removing a domain at once can leave it served but not listed.

Status: open. Rank C11.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** It could then be neither removed nor given to another app.

**Cause,** from reading. In `front/api/domains.go`, `releaseDomain` can clear the app's list after `addDomain` has written it.

**Test.** `tenants/domain_held_but_unlisted.py` in `test/known`, expected to fail.
