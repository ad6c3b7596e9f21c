# Adding and removing a domain at once can leave it served but not listed.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** It could then be neither removed nor given to another app.

**Cause.** In `front/api/domains.go`, `releaseDomain` can clear the app's list after `addDomain` has written it.

**Fix.** The two keys are in different shards, so no one write covers both. An add lists the domain again after it has taken it, and a removal looks at the domain again after
it has cleared the list, and lists it if it is back. In every order one of the two sees the other. `domains remove` also frees a domain that the app holds but does not list,
which mends those that are stuck already.

**Test.** "domains" in `TestALimitedTokenKeepsToWhatIsItsOwn`, which races 30 pairs. First shown by `tenants/domain_held_but_unlisted.py`.
