# A comment after a scheduled path made the line a command, which failed at each due time.

Status: fixed. Rank B.

**Found by** a tester, a model. A URL and `GET /x` went the same way.

**Cause.** All but a lone path was a command, and `deploy` did not say which it had understood.

**Fix.** Such lines are refused, unless they begin with a program in one of the usual folders and go on with an argument. The word `command` makes any line a command. We first advised `exec`, with which a shell drops all after a `&&`: a tester, a model, lost half of a job so. Each line's reading is printed.

**Test:** `TestACronLineThatCouldMeanEitherIsRefused` in `internal/user/cli`.
