# A build could overwrite or read any file of its node.

Status: fixed. Rank A.

Found by a tester of builds, a model.

**How it showed.** Two builds with a limited token had root overwrite a file outside any app, or got the store of releases as `/app`.

**Cause.** The plan's caches were moved within a root two levels above the tenant's folder, so a link could take the place of the node's own names.

**Fix.** One fixed, real folder passes from the last build to the next. The plan's names are resolved only within the tenant's folder, and a running build is measured within it too.

**Cost.** None known.

**Test.** `TestCachesStayWithinTheAppsFolder`.
