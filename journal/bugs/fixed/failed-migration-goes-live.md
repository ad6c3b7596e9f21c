# A new app went live although its migration had failed on its own database.

Status: fixed. Rank B.

**Found by** a tester, a model, in [the fix that keeps such a step inside](guessed-step-reaches-outside.md). No release had it.

**How it showed.** The migration had a syntax error, and also called a collector of traces. `deploy` went on without it.

**Cause.** A refused connection to any port but the web's was taken for a database elsewhere.

**Fix.** The node reads the first eight bytes of a connection that it refuses. Only PostgreSQL's greeting counts.

**Test.** `TestANewAppIsSetUpByItsManifests` (`inside`).
