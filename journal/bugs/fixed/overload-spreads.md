# One app's overload ends its own answers, uses up ports and cuts its neighbours' streams

Status: fixed. Rank C.

**Found by** a tester, which is a model, at `193cba1`.

**Causes and fixes** are in [overload](../../design/overload.md).

**Tests.** `TestAnOverloadedAppKeepsItsRateAndIsSoonNormal`, `TestAHomesRefusalsCostNoConnections`, `TestStreamsThatFlowOutlastASilentSharedConnectionButNotASilentNode`.
