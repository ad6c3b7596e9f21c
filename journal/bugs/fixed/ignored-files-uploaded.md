# Patterns in `.tidewellignore` uploaded files that git would leave out, and left out some that it would keep.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/ignored_files_uploaded.py`).

**How it showed.** `*.key` and then `!/public` uploaded `public/server.key` and `public/.git/config`. `seeds/**` with `!seeds/needed.csv` left that file out.

**Cause.** go-git's matcher lets a pattern that matches a folder match everything under it, so a later `!` on the folder overrules earlier rules on its files. It also lets `x/**` match `x`, and lacks `[!...]` and named classes.

**Fix.** Each pattern becomes a regular expression for one path, and the last that matches decides. A folder's content is left out only by not entering the folder, as in git. go-git is no longer a dependency. A pattern with an impossible class is an error.

**Cost.** `*` with `!src` now keeps the folder but not its files, as in git.

**Test.** `TestPatternsLeaveOutWhatGitDoes`.
