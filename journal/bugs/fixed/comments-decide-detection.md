# A comment made a Next.js server a static site, and kept Django from migrating.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** With `output: 'export'` in a comment, an old `out/` was published. With a commented SQLite block, pages that read a table gave 500.

**Cause.** Patterns were matched against whole files.

**Fix.** Source and settings are searched without their comments. Django settings that really name both SQLite and `DATABASE_URL` had the same fault: there the release command now asks Django which it has chosen. Comments are found by a pattern that passes over strings, since a parser each for Python, TypeScript and Ruby would outweigh all of detection.

**Test.** `TestACommentDecidesNothing`, `TestDjangoIsAskedWhichOfTwoDatabasesItUses`.
