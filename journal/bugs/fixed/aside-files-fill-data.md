# A deploy that had no room to put its files aside left `/data` full.

Status: fixed. Rank C.

**Found by** a tester, a model. Each write of the version that served got `ENOSPC`, also after a restart.

**Cause.** The files were copied until one failed, and stayed.

**Fix.** Their sizes are added up first, and the deploy is refused before it copies any. Removing them afterwards would still have failed writes meanwhile.

**Test.** `TestFilesThatCannotAllBePutAsideTakeNoRoom`.
