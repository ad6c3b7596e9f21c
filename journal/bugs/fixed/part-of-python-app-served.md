# Only a part of a Flask or FastAPI app was started.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** Of two apps in one file the first was served, without the login of the second, which mounts it. And every page was 404 where `main.py` imported both the app and its routes.

**Cause.** Detection took the first variable of the first file that makes an app.

**Fix.** Of several it takes `app` or `application`, as Flask does, and otherwise refuses. It goes through a usual script that imports the app, unless that starts a server as it is imported. At first that also ran a development script that dropped the tables, so an app with pages of its own now takes only a script that adds more.

**Test.** `TestThePythonAppThatStartsIsTheWholeOne`.
