# A restore or `recover` could end an account's suspension.

Status: fixed. Rank B.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** In three ways. A cluster was lost 4 s after `suspend --account`, and the restored app served, though its last point said that it was suspended. An app that went on from a copy older than the order served beside its suspended account. An account that `recover` made anew was active.

**Cause.** The order stands in the account and in each app. A restore let the account overrule the app, though the roster can be the older. `recover` did not compare them.

**Fix.** In a restore either suspends the app. `recover` and `forks open` end by suspending the apps of suspended accounts, and a lost account is suspended if one of its apps says so.

**Left.** An account that is only [out of date](../fixed/old-account-entry-is-active.md) stays active.

**Tests.** `TestARosterFromBeforeASuspensionResumesNoApp`, `TestAnAppThatIsRecoveredFromBeforeItsAccountsSuspensionIsSuspended`, `TestASuspendedAccountThatWasLostComesBackSuspended`.
