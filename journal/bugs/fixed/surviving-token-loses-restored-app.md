# A token that outlasted its app's loss did not cover the restored app.

Status: fixed. Rank C.

**Found by** a tester, a model, with three of six nodes removed.

**How it showed.** `restore-cluster` brought the app back within its cluster and reported nothing. The token then got "made for another app".

**Cause.** A restored app takes its name's next tenure, which a recovered shard puts above all earlier ones. The import skipped a token that was present. The export took the new number for a destruction, so the archive dropped the name too.

**Fix.** The export records which stack a token covers, and the roster keeps that until the stack is destroyed. A whole restore binds the token with that very hash to the app that was restored from that very stack.

**Not chosen.** Giving the app its old tenure is shorter. But a cluster that goes on from old disks gives out those numbers again, so another owner's token could have it.

**Cost.** A stack's ID in the roster, and three reads in a restore, for each app of each token. `--app` alone still changes no token.

**Test.** `TestARestoreInPlaceGivesTokensTheirOwnAppsAndNoOthers` in `test/ops`, with the tag `long`.
