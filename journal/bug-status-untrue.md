# `status` and the dashboard can call a failing app awake or stopped.

Status: open. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

**How it showed.** An app on the wrong port was "awake" for 64 s while every request got 503, and the dashboard said the same of a crashing worker. A failing
app was "stopped", with no reason, after its home restarted; so was an app whose home was paused.

**Cause,** from reading. `describe` in `stack/status.go` says "awake" as soon as any part runs. The other cases have not been traced.

**Test.** No script in `test/known` shows it.
