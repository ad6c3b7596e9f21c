# A call on behalf of one account listed every account's apps.

Status: fixed. Rank B.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** With the cluster's token and `Tidewell-Account`, as a control panel would call, `GET /v1/apps`, `GET /v1/top` and another account's routes all answered in full.

**Cause.** The header was looked at only where a call names an app.

**Fix.** It is judged with the token, for every route. A listing has that owner's apps, and a call about another account or the whole cluster is refused.

**Test.** `TestACallOnBehalfOfAnAccountReachesNothingElse`.
