# A repeated `restore-cluster` never brought back the domains that the first had left out.

Status: fixed. Rank A.

**Found by** a tester, a model, at `5ca15c95`: `repeat_forgets_domains.py`. A restore from the cluster's own lineage was cut after "shop is back". The repeat exited 0, and the app had none of its 10 domains. With `--app` each repeat failed.

**Cause.** The restored copy is archived at once, so the repeat chooses that. The roster still has the domains under its origin.

**Fix.** A stack is also due the domains that the roster gives its origins of the same name, less those that were removed since. While some are due, `--app` takes the copy for restored and adds them. It costs one read of the directory for each app.
A repeat with `--point` still fails, since nothing records which point the first took. Without `--point` it adds the domains.

**Test.** `TestARepeatedRestoreAddsTheDomainsThatTheFirstDidNot`, with the tag `long`.
