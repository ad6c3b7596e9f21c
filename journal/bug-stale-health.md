# An app that drops or hangs on its health checks is reported healthy once it sleeps.

Status: open. Rank B12.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** The platform answered `200 ok` until an ordinary request woke the app.

**Cause,** from reading. `sendToApp` in `front/proxy/home.go` notes a check's result only if a status came.

**Test.** `proxy/stale_health.py` in `test/known`, expected to fail.
