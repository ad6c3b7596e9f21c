# A deploy turned a reference into plain text.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** After `env set 'POSTGRES_URL=${DATABASE_URL}'`, a folder whose `.env` had the same line gave the app those very characters.

**Cause.** A file that repeats a value which was set by hand is not overruled. The comparison looked at the text, and not at whether each side is a reference.

**Fix.** It compares both, so the file is overruled and `deploy` says so.

**Test.** `TestAReferenceLastsUntilItsVariableIsSetAgain`.
