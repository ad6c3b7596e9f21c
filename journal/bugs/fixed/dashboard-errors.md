# The dashboard blamed a healthy node for a lost quorum or a mistyped token, and showed some raw errors.

Status: fixed. Rank C11.

Found by the dashboard tester, a model, in Chromium, at `5369cf9`.

| How it showed | Cause | Fix |
|---|---|---|
| With two of three nodes down, "No answer from" the third | The page gave up after 6 s, and the API answers after 10 | It waits 15 s, and does not blame a node that answers its other calls |
| A token with a curly quote looked signed in | `fetch` refuses such a header with the error that it gives for a dead network | The token is sent as UTF-8, and the node refuses it |
| A 500 after the open app was destroyed | `/v1/wakes` passed on the directory's own error | 404 |
| A parse error while a node joins | That refusal is plain text | The text is shown |
| `#Hello` loaded for ever | Only a 404 counted as no app | So does a name that is refused |
| A recovered app still said "it exited" | That is why it had booted | The note is marked as earlier |
| "No apps." for a search or an emptied page; colour codes in logs | | "No app matches.", or the page before; the codes are dropped |

**Cost.** A hung node is named after 15 s. Its sections still turn grey after 9.

**Tests.** `TestDashboardNamesWhatIsWrong` and `TestEveryWakeIsRecordedWithItsOutcome` in `test/ops`. No test has a joining node or an emptied page.
