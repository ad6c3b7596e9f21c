# A dump that is restored without `search-paths.json` gives a definition the `=` on the app's search path, though it was made without that.

Status: partly fixed. Rank B.

**Found by** a tester of the restore's fixes, a model. It is what [saving the search paths](../fixed/restore-guesses-operator.md) left.

**How it showed.** A view joined with `USING` on `citext`, from a schema that was not on the app's path. The restore succeeded, and the view then compared as `text`: it found no match where it had found one.

**Cause.** Both forms of the view are dumped as the same text, so the loader goes by the app's search path.

**Fixed.** The loader now tries such a definition with and without the other schemas that have an `=`. If the operators differ it refuses the dump, and says how to choose either.

**Left.** The reverse: a definition that compared as `text`, because it was made under another path than the app's, comes back as `citext`. The dump cannot tell, and refusing this too would refuse every dump that joins on `citext` in the usual way.

**Cost.** A dump whose view did compare as `text` needs its `search-paths.json`, or an edit. With an `=` beyond the path, each such definition is made three times.

**Test.** `TestADumpWithoutItsSearchPathsIsRefusedOrComparesAsBefore` in `internal/host`, whose last assertion is expected to fail.
