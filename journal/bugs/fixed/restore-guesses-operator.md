# A restore picked another `=` for `JOIN ... USING` and the like, and filled a materialized view too early

Status: fixed. Rank B8.

**Found by** a tester of [the restore's fixes](../fixed/restore-changes-answers.md), a model. `5369cf9` has these too. The later overload was right while every view was made under the empty path, which was wrong for every use of `citext`.

**How it showed.** A view that joined on `varchar` used an `=` that the app had made after it. One that joined on `citext`, from a schema that only its session had on the path, compared as `text`.
A materialized view whose function catches errors, and reads a later view, held the function's fallback.

**Cause.** The dump does not say which operator an unspelled `=` had found, nor what a function reads. The loader took the app's path for the first, and a refusal as the sign of the second. `pg_restore` guesses too.

**Fix for operators.** The dump's snapshot also lists the app's comparison operators in each definition's parse tree. `pg_depend` would not do: a `GROUP BY` on the column leaves the same trace there.
The trial compares each definition that has an unspelled comparison with that list. If it differs, the trial tries the empty path, the app's with every schema that has an `=`, and each such schema alone.
What worked is saved in `search-paths.json`, with the path that served for the rest. If nothing works, the backup fails and names the definition, as when one schema has two `=` and it must find only one.

**Fix for views.** If the app has a function with an exception handler, each view that calls the app's functions is filled again once all have rows. Its locks and [scans](../fixed/restore-misses-caught-read.md) then show which views it read, and it is filled again whenever one of those was.

| Dropped | Why |
|---|---|
| Always add the schemas that have an `=` | A view that was made without them compares as `text`, and would now change |
| Only compare, and refuse | An extension in a schema of its own, named by each session, is an ordinary setup |
| Order the views by the names in their functions' text | SQL that a function builds names nothing, and an alias can look like a cycle |

**No fix is possible for a dump alone.** The view that compares as `text` and the one that compares as `citext` are dumped as the same text. Such a dump is loaded under the app's path, as before, which [stays open](../fixed/lone-dump-guesses-operator.md).

**What this could harm.** A sound schema could be refused, if a definition reads back with other operators or under another name. So only statements with an unspelled comparison are checked, and nothing that they inherit.
Fifteen files of PostgreSQL's regression suite were backed up with `citext` for `text`, on the path and off it, and so was a schema with each kind of definition: none was refused for its operators.
The new query runs under the app's settings. Its first draft had a backslash, and failed every backup with `standard_conforming_strings = off`; a test now has that.

**Cost.** A backup may have a fourth file, and `/restore` has a new parameter; `5369cf9` ignores both. One more read of the catalog for each dump, and one for each such definition in the trial.
Those views take twice as long to restore, or longer if they read each other. The first version [cost much more](../fixed/trial-slow-with-many-views.md).

**Tests.** `TestARestoreComparesAsTheDumpedDatabaseDid` and `TestARestoreFillsAViewAfterThoseThatItsFunctionReadsInSilence` in `internal/host`, and `TestWhatIsSavedRestores/answers` in `test/e2e`.
