# `FLASK_DEBUG=${DEBUG:-1}` in `.env` showed visitors Flask's debugger.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**Cause.** `deploy` had a list of the values that are on, and Flask has a list of those that are off. A `.env` is not expanded, so the app got that very text.

**Fix.** Flask's and Python's switches are read as they read them. Any other switch whose value begins with `$` counts as on.

**Test.** `TestASwitchIsOnWheneverItsReaderTakesItSo`.
