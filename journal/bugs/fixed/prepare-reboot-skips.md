# `prepare-reboot` can skip a stack without saying so.

Status: fixed. Rank C5.

From the developers' own runs and reading; they are models. It is known bug 28.

**How it showed.** Known from reading; it has not been reproduced.

**Cause.** `PrepareReboot` drops the error of `Peek`, and `leaveImages` that of `Ensure`.

**Fix.** A stack whose state cannot be read is no longer left out: the attempt to stop it fails, and the verb reports that. The error in `leaveImages` stays dropped on purpose, since an app that cannot start
must not keep its cache from being saved. A stop that [loses keys](../fixed/redis-refuses-shutdown.md) now fails the verb.

**Cost.** None.

**Test.** `TestPrepareRebootFailsIfItHasLostKeys` covers the report. No test makes the state unreadable.
