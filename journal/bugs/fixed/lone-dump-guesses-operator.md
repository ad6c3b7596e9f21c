# A dump that is restored without `search-paths.json` gave a definition the `=` on the app's search path, though it was made without that.

Status: fixed. Rank B.

**Found by** a tester of the restore's fixes, a model. It is what [saving the search paths](../fixed/restore-guesses-operator.md) left.

**How it showed.** A view joined with `USING` on `citext`, from a schema that was not on the app's path. The restore succeeded, and the view then compared as `text`: it found no match where it had found one.

**Cause.** Both forms of the view are dumped as the same text, so the loader goes by the app's search path.

**First fix.** The loader tried such a definition with and without the other schemas that have an `=`, and refused the dump if the operators differed. That left the reverse: a definition that compared as `text`, because it was made under another path than the app's, came back as `citext`.

**Fix.** Two databases whose views differ gave the same dump, and plain PostgreSQL restored one of them wrongly, so nothing can tell. The loader now tries each such definition with no path and with every schema that has an `=` of the app's. If they differ it refuses, and names the two values of `--search-path`.

**Cost.** An import with a view that joins on `citext` takes a second try. Each such definition is made three times.

**Test.** `TestADumpWithoutItsSearchPathsIsRefusedOrComparesAsBefore` in `internal/host`.
