# A named pipe made a build outlast its limit.

Status: fixed. Rank C.

Found by a tester of builds, a model.

**How it showed.** A build that left a pipe called `dist` never ended, and kept its turn.

**Cause.** The search for the site's folder opened it, and waited for a writer.

**Fix.** Folders of a build are opened without waiting.

**Cost.** None known.

**Test.** `TestTheSiteIsTheFolderThatWasBuilt`.
