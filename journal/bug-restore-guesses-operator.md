# A restore can pick another `=` for `JOIN ... USING` and the like, if the right one is off the app's search path or was overloaded later, and can fill a materialized view too early if its function hides errors.

Status: open. Rank B8.

**Found by** a tester of [the restore's fixes](bug-restore-changes-answers.md), a model. `5369cf9` has these too. The later overload was right while every view was made under the empty path, which was wrong for every use of `citext`.

**How it showed.** A view that joined on `varchar` used an `=` that the app had made after it. One that joined on `citext`, from a schema that only its session had on the path, compared as `text`.
A materialized view whose function catches errors, and reads a later view, held the function's fallback.

**Cause.** The dump does not say which operator an unspelled `=` had found, nor what a function reads. The loader takes the app's path for the first, and a refusal as the sign of the second. `pg_restore` guesses too.

**Not tried.** The trial could compare each object's dependencies with the live database's, and fail the backup. Skipped objects and migrations beside it would have to be excused, or sound databases would lose their backups.

**Test.** `backups/restore_guesses_operator.py` in `test/known`, expected to fail.
