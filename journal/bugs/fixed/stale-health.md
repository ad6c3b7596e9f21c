# An app that dropped or hung on its health checks was reported healthy once it slept

Status: fixed. Rank B12.

**Found by** the proxy tester, a model: `proxy/stale_health.py`.

**How it showed.** The platform answered `200 ok` until an ordinary request woke the app.

**Cause.** A check's result was noted only if a status came, so the last good one stood.

**Fix.** A check that was admitted and ends with no response, or gets no connection, counts as a 502 (`sendToApp`).

**Cost.** A checker that hangs up early makes the next check wake a sleeping app once.

**Test.** `TestTheStackIsToldOfARequestThatGotNoResponse`.
