# A token that was lost with its app came back covering the name's next owner.

Status: fixed. Rank A.

**Found by** a model that read the import for [another bug](surviving-token-loses-restored-app.md). No release had it.

**How it showed.** A node went on from an old disk, which lacked an app and its token. The name was deployed for someone else. After `restore-cluster` the old token could use the new app.

**Cause.** The roster keeps a lost token as it was, and its names stood for whichever stacks had them in the newest roster.

**Fix.** An exported token names the stack that it covered. The import drops a name that the roster has since given to another.

**Test.** `TestARestoreInPlaceGivesTokensTheirOwnAppsAndNoOthers` in `test/ops`, with the tag `long`.
