# A server beside `index.html` was published if its file had an unusual name.

Status: fixed. Rank A.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** Visitors could read the keys in `backend.py`, `api/send.js`, `cgi-bin/mail.cgi` and `server.go`.

**Cause.** Only Node's servers were known by their text, and the others by a few names.

**Fix.** Sources in other languages are known by the libraries that they use, hosted functions by what they export, and server pages by their endings. Refusing every `.py` would stop sites that offer examples or hold a tool.

**Test.** `TestAServerIsKnownWhateverItsFileIsCalled`.
