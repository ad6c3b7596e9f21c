# The dashboard can show an older wake as the last one, or a wake with the wrong time.

Status: open. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

**How it showed.** Failed wakes never reached the plot. A tunnel's wake had a request's time, and an answer that never came was shown as 5.13 s.

**Cause,** from reading. `reportWake` in `stack/trace.go` records only a session's first answer.

**Test.** No script in `test/known` shows it.
