# `tokens create --app ''` made a token for all of an account's apps.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** A script whose variable was unset gave a contractor every app's secrets.

**Cause.** The parser reads an empty text as no items, and no patterns means all. Likewise `restore-cluster --app ''` restored everything, and `deploy --account ''` made an app that nobody is billed for.

**Fix.** Every verb refuses an empty `--app` or `--account`.

**Tests.** `TestAnEmptyScopeDoesNotStandForAll`.
