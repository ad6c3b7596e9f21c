# A version in a form that the client did not know was neither run nor refused.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** `lts/erbium`, `lts-jod`, and mise's tables and lists all gave Node 24.

**Cause.** An unknown name of a long-term line stood for 24, and a pattern looked for digits in mise's and asdf's files.

**Fix.** mise's files are parsed as TOML. Whatever a file gives is passed on, and refused if it is no version. `lts/*` is the newest line in the client's table, which needs a name each year.

**Test.** `TestAVersionIsUnderstoodOrRefused`.
