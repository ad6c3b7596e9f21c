# An earlier point of a suspended app came back from the archive running.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** `restore-cluster --app phish --as phish-old --point N` made an app that served visitors, and that the customer could change.

**Cause.** The suspension was read from the chosen point's link.

**Fix.** It is read from the app's newest link that is whole.

**Tests.** `TestAnEarlierPointOfASuspendedAppComesBackSuspended`.
