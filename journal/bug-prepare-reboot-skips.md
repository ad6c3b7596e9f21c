# `prepare-reboot` can skip a stack without saying so.

Status: open. Rank C5.

From the developers' own runs and reading; they are models. It is known bug 28.

**How it showed.** Known from reading; it has not been reproduced.

**Cause,** from reading. `PrepareReboot` drops the error of `Peek`, and `leaveImages` that of `Ensure`.

**Test.** No script in `test/known` shows it.
