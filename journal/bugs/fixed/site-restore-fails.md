# `restore` of a site's backup reported a failure.

Status: fixed. Rank B.

**Found by** a tester, a model, on real nodes.

**How it showed.** The data was back, and the verb exited with "there is no command to run".

**Cause.** A restore always ended by starting the app's process.

**Fix.** It starts none for a site.

**Test.** `TestASitesBackupIsRestored`.
