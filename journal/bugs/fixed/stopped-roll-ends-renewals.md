# After a roll of reboots has stopped, its node renews nothing until it restarts.

Status: fixed. Rank C.

**Found by** a review and then a tester, both models, in 2 of 2 runs at `3674944e`.

**How it showed.** The command failed, and the reboots were put off. An app then kept an outdated library, and nothing said why.

**Cause.** `prepare-reboot` lasted until the node ended, and no verb undid it.

**Fix.** A roll that stops undoes it, unless it is interrupted once the command has succeeded. `prepare-reboot --undo` does so by hand, and the preparation lapses after a day, for a roll that was killed.
A lease of a minute, renewed by the roll, would cover that case sooner. But a reboot that came just after it had lapsed could cost caches, which is worse than a late renewal.

**Tests.** `TestARollWhoseCommandFailsLeavesNoNodeWaitingForAReboot` and `TestAnExpectedRebootIsForgotten`.
