# The dashboard blames a healthy node for a lost quorum or a mistyped token, and shows some raw errors.

Status: open. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

**How it showed.** With two of three nodes down it reported no answer from the third. A token with a curly quote looked signed in. Destroying an app with its
panel open gave a 500. Smaller ones: a parse error while a node joins, an old failure on a recovered app, "No apps." for an empty search or page, `#Hello`
loading for ever, and colour codes in logs.

**Cause,** from reading. The page gives up after 6 s and the API answers after 10. `GET /v1/wakes` gives 500 for an unknown app. The rest have not been traced.

**Test.** No script in `test/known` shows it.
