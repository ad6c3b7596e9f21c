# A site's `404.html` was always called UTF-8, and `apple-app-site-association` plain text.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** A page in windows-1252 had the right type at `/`, and the wrong one as the page for a missing path.

**Cause.** That page did not pass [the choice of a type](site-overrules-charset.md). Apple's file has no extension, so its type was guessed.

**Fix.** The page's type is chosen like any other's, and Apple's file is known by its name.

**Cost.** One more small read for each 404.

**Test.** `TestPagesWithASpecialNameGetTheirOwnType`.
