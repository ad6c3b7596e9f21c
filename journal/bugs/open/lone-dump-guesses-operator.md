# A dump that is restored without `search-paths.json` can get another `=`.

Status: open. Rank B.

**Found by** a tester of the restore's fixes, a model. It is what [saving the search paths](../fixed/restore-guesses-operator.md) left.

**How it shows.** A view joins with `USING` on `citext`, from a schema that is not on the app's path. The restore succeeds, and the view then compares as `text`: it finds no match where it found one.

**Cause.** Both forms of the view are dumped as the same text, so the loader goes by the app's search path.

**Not attempted.** The right operator cannot be had from the dump alone. The loader could refuse one in which the path decides, but that would also refuse dumps that restore rightly today.

**Test.** `TestADumpWithoutItsSearchPathsIsRefusedOrComparesAsBefore` in `internal/host` is expected to fail.
