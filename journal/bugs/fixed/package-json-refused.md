# A `package.json` that npm takes was refused with an error about a Go struct.

Status: fixed. Rank C.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** With `"main": false` or `"dependencies": []`.

**Cause.** A field of an unexpected type failed the whole file.

**Fix.** Such a field counts as empty.

**Test.** `TestWhatNpmPassesOverIsNoError`.
