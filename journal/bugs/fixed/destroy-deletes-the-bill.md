# A customer who destroys an app, or lets a fork expire, deletes its usage before it is billed.

Status: fixed. Rank C.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** After an admin's `destroy`, neither `usage` nor `top` has the app. A fork with `--ttl` needs only the role `deploy`.

**Cause.** The figures are in the stack's own log, and an account keeps none.

**Fix.** [The account gets the book](../../design/closed-books.md) before any replica is deleted, and `usage --account` adds it up.

**Tests.** `TestAnAccountIsBilledForItsDestroyedAppsAndExpiredForks`, `TestADestroyThatIsCutAtAnyStepIsBilledOnce`, `TestOldBooksAreSummedWhileTheBillIsRead`.
