# A Go redeploy kept the old C code of a cgo package's subfolder.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**Cause.** Go's cache looks only at the files in a package's own folder.

**Fix.** An app whose own code imports `C` begins each build without that cache. Downloads are kept. Hashing its C files instead would be a guess, since any file can be included.

**Cost.** Such an app is compiled in full each time, with the standard library.

**Test.** `TestNoCacheIsUsedThatMissesAnInput`.
