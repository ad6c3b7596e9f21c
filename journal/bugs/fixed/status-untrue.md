# `status` and the dashboard could call a failing app awake or stopped.

Status: fixed. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

| How it showed | Cause | Fix |
|---|---|---|
| An app on the wrong port was "awake" for 64 s, while every request got 503 | A stack was awake as soon as any part ran | It is waking while its app is |
| An app whose home was paused was "stopped" | A replica saw no image and no process of its own | It is "unknown", and the home is called silent |
| A failing app was "stopped", with no reason, after its home was killed | A failure is [kept in the seal](../../design/status.md), and there was none | "Stopped" is true. A note says that the node stopped without a sleep, and that the app's health is not known |
| The dashboard showed nothing of a crashing worker | The panel left workers out | It lists them, in red if they have exited. The app is still awake, as it serves |

By reading, a replica without a quorum also gave its own word as if it were confirmed. `status` now warns of that; no test shows it.

**Not done.** Committing each failure to the log would keep it through a crash. But that puts a commit of unknown timing beside sleeps and claims, for a fact that the next request finds again.

**Cost.** A new state and a new field in `status`.

**Tests.** `TestAnAppThatDoesNotListenYetIsWaking`, `TestStatusSaysWhatItDoesNotKnow` and `TestDashboardNamesWhatIsWrong` in `test/ops`.
