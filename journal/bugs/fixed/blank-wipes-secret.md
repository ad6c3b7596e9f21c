# A blank `SECRET_KEY_BASE=` in `.env` failed a Rails app's second deploy.

Status: fixed. Rank B.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** An unchanged folder deployed once, and then did not boot. The app was a stand-in for Rails that refuses a blank key.

**Cause.** The random key counts as the file's. The next deploy saw that the app had a key, made none, and sent the file's blank over it.

**Fix.** A file's blank for that name is never sent.

**Cost.** None.

**Test.** `TestABlankInAFileLeavesAnAppItsSecret`.
